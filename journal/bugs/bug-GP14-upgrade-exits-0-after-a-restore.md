# GP14: `remote upgrade` exits 0 without upgrading

**Found by** the simulation, in seed 900952643 at f8685f9.

**How it showed.** A server was restored during the command, and kept format 1.

**Cause.** A step omits the upgrade if a server has left service, and `Upgrade` did not check that it had happened.

**Fix.** It fails unless every server has the new format.

**Test.** `TestUpgradeFailsIfAServerLeavesServiceBeforeItsFormatChanges` fails without the fix. That seed passes with the fix at its commit.

**Cost.** None.

**Limit.** A restore after the command has changed that server's format undoes its upgrade, as one after the command does.
