# TY4: a lost commit on another line of history hides a discarded head

**Found by** the third tester of repair.

**How it showed.** `sync`, `repair` and `remote status` exited 0, although no branch had the clone's saved commit.

**Cause.** The fix of TS2 took a head for retained if the walk from the moved ref failed.

**Fix.** That guess is deleted.

**Test.** `TestLostCommitOfTheOtherParentHidesNoDiscardedHead` was an expected failure before the fix. The tester's script passes.
