# TY5: an older clone cannot push a new branch after an accepted loss (open)

**Found by** the third tester of repair.

**How it showed.** `push` exited 8 until a `fetch`. Release 0.3 fails after that too.

**Cause.** By reading, `replaceClosureSlices` compares the known ref of `main` with its head, and returns the error at the lost commit.

**Fix.** None was attempted. The plan could drop that known ref, and send more.

**Test.** `TestKnownIssueNewBranchCannotBePushedAfterTheAcceptedLossOfAnotherBranchsAncestor` is the expected failure.
