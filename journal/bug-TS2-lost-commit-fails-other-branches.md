# TS2: after an accepted loss, every `sync` of another branch exits 8

**Found by** the second tester of repair. Release 0.3 did not have it.

**How it showed.** Both servers lost a commit in the history of `main`, and `repair --accept-loss` exited 0. In each clone whose
`origin/main` preceded that commit, every `sync` of an intact branch exited 8, and so did `repair` and `remote status`.

**Cause.** After a new epoch, a clone compares all of its known heads with their refs. The walk from `main` failed at the lost commit, so
the epoch was never recorded as checked.

**Fix.** If that walk meets an unavailable commit, the head counts as retained when either server's length record shows that the ref had
it, and has since moved only forward, or back to a commit above it. A recovered branch of that ref that contains the head also suffices.
Without such evidence the error stays, since the head may be lost. No hash changes.

**Test.** `TestSyncOfAnIntactBranchAfterTheAcceptedLossOfAnotherBranchsAncestor` and
`TestSyncPushesBackALostHeadAfterTheAcceptedLossOfAnotherBranchsAncestor` fail without the fix.
`TestLostCommitInTheHistoryOfARefDoesNotHideItsLostHead` guards the error. The script exited 1 before, and exits 0.

**Cost.** Such a clone reads `lengths` once more, or that of both servers, for each comparison: once per epoch in `sync`, and in each
`remote status` and `verify`.

**Tried.** The length records alone failed after both servers were replaced in turn, because a copy omits the moves of a ref that an
accepted loss has moved back. The recovered branch covers that, unless another ref already had those commits, so that none was created.

**Still open.** That last case exits 8 as before: `TestKnownIssueSyncAfterAnAcceptedLossAndTheReplacementOfBothServers`. Accepting any
other ref as evidence would hide a head that its own branch has really lost.
Since the fix of TY4, so does a branch that has also moved back and has no recovered branch. TY1 is a third case.
