# `status` says `Not saved` after a restore of a superseded epoch (open)

**Found by** the simulation, seed 8000300006223.

**How it showed.** Two days after the last fault, and after repairs and successful syncs, `status` in one clone counted every commit as unsaved. The server had them all.

**Cause.** The only server was restored under a new directory name, and its admission began. A failed push of that clone saw the new epoch, and added the old one to `SupersededEpochs`.
A second restore then brought back the old name, against the [manual](../../../docs/backups.md#restore-a-backup), and with it the old epoch. That disk had all that the clone had stored, so no new epoch began.
The list never shrinks, and `ReadSavedState` ignores each head that was seen in one of its epochs, including those that are saved later.

**What avoids it.** A new name at the second restore. Afterwards, a new name and a `repair` end it. Both were checked with the test's scenario.

**Attempt.** In a prototype, an exclusive session removes the current epoch of a member in service from that list. The test then passes, and so do those of `internal/replica`.
But it does so whether or not that session has compared the heads, so it might call a lost head saved, which is worse. The fix to try removes the epoch only after that comparison.

**Test.** `TestKnownIssueStatusIsNotSavedAfterARestoreOfASupersededEpoch`.
