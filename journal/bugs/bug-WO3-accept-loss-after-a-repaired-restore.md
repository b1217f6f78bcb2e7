# WO3: `--accept-loss` discards intact saved commits after a restore of both servers

**Found by** the tester of the operator's tools.

**How it showed.** Both servers were restored and repaired. A lazy lab had saved commits and tags on top of a value without a copy. `--accept-loss` in that
lab exited 0, and discarded them all.

**Cause.** A server that was in service and complete counted as one that has every saved commit, so the lab's heads counted as a partial push.

**Fix.** No server counts as that while a saved head is missing from all of them.

**Test.** `TestAcceptLossKeepsSavedCommitsAfterTheRepairOfARestoredPair` fails without the fix.

**Cost.** A corrupt partial push that is accepted in the same command then stays in the history, without its lost objects.
