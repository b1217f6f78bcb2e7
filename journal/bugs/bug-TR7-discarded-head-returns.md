# TR7: `--accept-loss` pushes back the head that it has discarded

**Found by** the tester of the repair fixes.

**How it showed.** If another branch descended from the incomplete head, the command moved `main` back and then forward again.

**Cause.** That commit stays on the servers, so any clone can push it back without its objects.

**Fix.** That of TS7.

**Test.** `TestBranchLeavesAnIncompleteHeadFromWhichAnotherBranchDescends`. The script passes.
It fails if `IsDiscarded` always returns false, since a clone that tracks the discarded head repeats the command and fetches.

**Tried.** Leaving the branch at such a head missed the earlier heads (TS7). The test required that, and now requires the move.
