# ZO8: a repair after a rollback to a prepared upgrade dropped the other branches

**Found by** an independent tester of the operator's procedures. Release 0.5 has it too.

**How it showed.** Both disks were rolled back in place to a time between `remote upgrade --prepare` and the switch. A repair or maintenance was the first command of a clone that had used format 3.
It exited 0, and put both servers in service with only that clone's heads. The upgrade then converted nothing, so every other branch of the snapshot was missing.

**Cause.** Only the search for a store directory read the file `format`. The clone knew its directories, found them without a snapshot, and healed them as servers that had lost everything.

**Fix.** Each read that finds a known snapshot gone also checks `format`. Every command then refuses the old format, and advises the upgrade.

**Cost.** One read on a server that has lost its file `state`.

**Test.** `TestRepairRefusesARollbackToAPreparedUpgrade`.
