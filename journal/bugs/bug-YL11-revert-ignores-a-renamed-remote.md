# YL11: `revert A..B` reverts another lab's commit if the remote is not named `origin`

**Found by** the sixth tester of the clients.

**How it showed.** With a range of hashes, and only a remote `store`, the revert of lab 03 also undid what it had pulled from lab 04.

**Cause.** The owners were read from `origin`, whose absence meant that nothing was pushed.

**Fix.** They are read from the default remote and from the others that have the commits ([YM3](bug-YM3-revert-reads-a-backup-remote.md)). The advice after a conflict had the same assumption.

**Test.** `TestRevertedRangeReadsTheOwnersFromARemoteWithAnyName` fails without the fix. The tester's script passes.

**Cost.** Such a revert needs the servers, as it does for `origin`.
