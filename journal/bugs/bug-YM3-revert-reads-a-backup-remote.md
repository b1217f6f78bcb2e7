# YM3: with a backup remote, `revert A..B` also reverts another lab's commit

**Found by** the tester of the last merge fixes.

**How it showed.** Only `main` was pushed to the first of two remotes. The revert of one lab by hashes also undid what it had pulled.

**Cause.** The fix of YL11 read the owners from the first remote that had the commits, where all belonged to `main`.

**Fix.** The range must pass on the default remote, and on each other one whose fetched branches share a commit of it.

**Test.** `TestRevertedRangeReadsTheOwnersFromARemoteWithAnyName` fails without the fix. The tester's script passes.

**Cost.** Each of those remotes must be reachable.
