# YN1: with two remotes and no `origin`, `revert A..B` reverts another lab's commit

**Found by** the tester of the corrections of the last merge fixes.

**How it showed.** The clone had pulled only `main`. The revert exited 0.

**Cause.** After YM3, no reflog was read without a default remote or a fetched branch.

**Fix.** Without a default, every remote is read.

**Test.** `TestRevertedRangeReadsEveryRemoteWithoutADefault` fails without the fix.

**Cost.** They must all be reachable.
