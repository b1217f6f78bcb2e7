# TS2: after an accepted loss, every `sync` of another branch exits 8

**Found by** the second tester of repair. Release 0.3 did not have it.

**How it showed.** Both servers lost a commit in the history of `main`, and `repair --accept-loss` exited 0. In each clone whose
`origin/main` preceded that commit, every `sync` of an intact branch exited 8, and so did `repair` and `remote status`.

**Cause.** After a new epoch, a clone compares all of its known heads with their refs. The walk from `main` failed at the lost commit.

**Fix.** That of KB12. A head that the known ancestors do not lead to counts as lost, and is pushed back.

**Test.** `TestSyncOfAnIntactBranchAfterTheAcceptedLossOfAnotherBranchsAncestor` and `TestSyncAfterAnAcceptedLossAndTheReplacementOfBothServers`
had the expected failures. The script passes.

**Tried.** Looking for the head in the length records and the recovered branches left three cases, and caused TY4.
