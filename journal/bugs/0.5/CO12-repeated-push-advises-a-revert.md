# CO12: a repeated `push HEAD:main` exits 3

**Found by** the independent check of 9dcd9345.

**How it showed.** Another lab had built on the partial push. Its repetition advised reverting that lab's commit.

**Cause.** Every `REVISION:BRANCH` whose branch is ahead counted as an attempt to go back.

**Fix.** A commit that this clone has sent, and not yet saved, is exempt. The other heads are checked in one listing instead of one each.

**Cost.** None.

**Tests.** `TestRepeatedPushOfARevisionSucceedsAfterAnotherLabHasBuiltOnIt`.
