# RO5: an admission prefers a generation that a restore has abandoned

- **Found by** an independent tester of the fix of OP1. Release 0.5 has it too.
- **How it showed.** A clone had seen two replacements. Both servers were restored from older backups, and admitted elsewhere. After a second restore, an admission in the first clone reset `max-push-size`.
- **Cause.** The first restore forks the history of the snapshots, and `selectAdmissionBase` compares the two branches by their generations.
- **Fix.** The losses record the fork: the later branch begins with one without an intact peer, which follows each loss that only the abandoned branch has. `Snapshot.Supersedes` compares those first, and the generations only without a fork.
  The admission takes the settings of the later branch, and the losses without an intact peer of both. One restore and one empty disk had the same effect, and have the same fix.
- **Rejected.** Always preferring the backups fails in the opposite history, in which they are of the abandoned branch. A union of the settings would bring back those that the first restore had ended.
- **What it relies on.** If each branch has a loss of its own, their times decide. A clock that is wrong by more than the time between the two returns to service can still select the other settings, but drops no loss.
- **Test.** `TestAdmissionIgnoresAGenerationThatARestoreHasAbandoned`, `TestAdmissionKeepsTheSettingsOfItsCloneOverBackupsOfAnAbandonedGeneration`.
