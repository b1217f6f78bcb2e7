# TY5: an older clone cannot push a new branch after an accepted loss

**Found by** the third tester of repair.

**How it showed.** `push` exited 8 until a `fetch`.

**Cause.** The push compared its known head of `main` with the server's, and failed at the lost commit or at a link to its slice.

**Fix.** That of KB12. The comparison also ignores a corrupt slice whose commits it does not need.

**Test.** `TestNewBranchIsPushedAfterTheAcceptedLossOfAnotherBranchsAncestor` was the expected failure.
`TestNewBranchIsPushedAfterTheAcceptedLossOfAPack` has the script's case. The script passes.
