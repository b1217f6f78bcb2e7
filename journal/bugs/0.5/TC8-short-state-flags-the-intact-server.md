# TC8: a short `state` on one server takes the other out of service too

**Found by** an independent tester.

**How it showed.** One server was healed after a rollback, and a push followed. The other then lost the end of `state`, and every command exited 8.

**Cause.** `checkEarlierEpoch` dated a witness from before the healing by the last move of its ref.

**Fix.** It takes the order of the witnessed entry.

**Test.** `TestShortStateOfOneServerLeavesTheHealedOneInService`.
