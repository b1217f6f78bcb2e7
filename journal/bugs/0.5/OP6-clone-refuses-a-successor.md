# OP6, OP16: some clones refused the successor of their remote

- **Found by** the independent check of 9dcd9345.
- **How it showed.** A clone that had last synced with 0.4 exited 2 after a move or rebuild. So did `set-url` from one server to a new pair.
- **Cause.** `ConvertClone` ignored `Snapshot.Replaces`, and `ChangeURLs` checked the number of servers although no URL stayed.
- **Fix.** The first accepts a successor, and the second checks only if the URL stays.
- **Test.** `TestOldCloneAcceptsTheSuccessorOfItsRemote`, `TestAdmissionKeepsTheRepositoryOfASuccessorThatItsCloneHasNotUsed`.
