# TR7: `--accept-loss` pushes back the head that it has discarded

**Found by** the tester of the repair fixes.

**How it showed.** If another branch descended from the incomplete head, the command moved `main` back and then forward again.

**Cause.** That commit stays on the servers, so any clone can push it back without its objects.

**Fix.** The branch stays at such a head, and repair.md says so. Reading the lost value exits 8 until it is overwritten.

**Test.** `TestBranchKeepsAnIncompleteHeadFromWhichAnotherBranchDescends`. The script still exits 1, as it expects the branch to move back.
