# The healing step of a lazy sync ends before it finds a lost unsaved slice

**Found by** the simulation, seed 7000300018587 at 11639ea7, whose steps last 100 ms. The bug is open.

**How it showed.** Five syncs of a lazy clone exited 8, although one server was intact and no saved data was lost. That ended when another clone's maintenance took the other server out of service.

**Cause.** That server alone had a partial push, and lost one of its slices. Since the fix of seed 9000230002037, such a merge runs one healing step and starts again.
That step has a time limit, by default 3 s, and first copies the oldest missed moves of all refs. With a backlog it ends before it meets the lost slice.

**Tried.** `runHealingStep` repeats the step while it reports more work, up to 20 times. The test and the seed pass with it, but a sync could then copy a backlog for minutes.
A step for only the merged branch would avoid that, and was not tried. Neither is in this release, since the bug was found after the last long run of the simulation had begun.

**Test.** `TestKnownIssueLazySyncBehindABacklogReportsALostUnsavedSlice`.
