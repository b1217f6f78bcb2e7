# A push reports the loss of an epoch that it has only presumed

**Found by** `TestPushAfterTheRepairOfARestoreAcrossEpochsIsSaved`, which failed in 4 of 60 runs once a push compared sizes before its entry. No release had the bug.

**How it showed.** Both servers had been restored and repaired. A clone's next push exited 8, and said that both had lost data.

**Cause.** The new `state` had the size of the one that the clone had seen, so the push did not read it. It then missed its own base, which belonged to the ended epoch. Only an attempt without an error checked its presumption.

**Fix.** An attempt that ends with a loss checks it too, and starts again under a new snapshot. That test then passed 92 of 92 runs.

**Cost.** One read of `state` on each server before such a failure.

**Tests.** `TestPushReportsNoLossOfAnEpochThatItHasOnlyPresumed`.
