# TO7: a push during a repair leaves the second server without the restored objects

**Found by** an independent tester, on 9dcd9345.

**How it showed.** Both servers lost a pack, `repair` restored it from a clone, and a lab pushed between the two servers' salvages. Everything exited 0, but only the first server had the objects. Its replacement and `remote gc` then lost them.

**Cause.** The list of replaced slices was copied to the second server at once, and every walk ignores those. The push gave both servers the same last move, so no catch-up copied the salvage's move.

**Fix.** Invariant I11, as [substitutes.md](../../substitutes.md) describes.

**Test.** `TestSecondServerGetsTheSubstituteAfterAKilledSalvageAndAPush`, which kills the repair at each later write.
