# TP9: after one sync, a lazy clone's `verify` ignores its lost head again

**Found by** the tester of the fixes for pushes and reports.

**How it showed.** `verify` and `remote status` exited 8 until a sync moved the head to `kept/`, and 0 afterwards.

**Cause.** The fetch replaced the only evidence that the head had been saved.

**Fix.** `ServerState.LostHeads` keeps that until a fetch finds the head again, and both commands also check the heads under `incomplete/`.

**Test.** `TestRepairInALazyCloneReportsItsLostHead`. It fails without the fix, and the tester's script passes.
