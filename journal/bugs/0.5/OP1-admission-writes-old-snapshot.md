# OP1: an admission wrote the clone's old snapshot

- **Found by** the independent check of 9dcd9345.
- **How it showed.** After both servers were restored, the pair got its predecessor's repository ID, and every lab exited 8. Otherwise settings and recorded losses vanished.
- **Cause.** `Session.Admit` used the directories' snapshots only if the clone had none, and the placeholder of `set-url` counted as one.
- **Fix.** `selectAdmissionBase` takes the newest of the clone's and the directories' snapshots, and a successor's before any of its predecessor.
- **Test.** `TestAdmissionKeepsTheSettingsAndLossesOfBackupsThatAreNewerThanItsClone`, `TestAdmissionKeepsTheRepositoryOfASuccessorThatItsCloneHasNotUsed`.
