# XR2: an fsync for each segment slows large SFTP pushes

**Found by** the tester of the fixes of remotes.

**How it showed.** With fsyncs of 20 ms, a push of 40 MB took 25 to 52 s instead of 3 s.

**Cause.** An attempt at TA7 synced each segment. The pacer counted that time, so the segments shrank to 16 KiB.

**Fix.** That attempt is undone, since TA7 is shown only with a model. The script passes again.

**Test.** `TestAppendOfSeveralSegmentsHasOneSync` fails with that attempt.
