# N15, N91: a reader of one URL takes a split append for a loss

**Found by** reasoning, after seed 9700040000673.

**How it showed.** Only in a directed test: the witness names an anchor behind torn appends, and no frame ties it to the last entry.

**Cause.** A witness has only a position.

**Fix.** The mark before that witness names the saved head. If the last entry has or has replaced that head, nothing is lost. A remote without the feature `marks` keeps the false report. The trace of N91 was not replayed.

**Test.** `TestReaderOfOneURLAcceptsAWitnessBehindTornAppendsIfItHasTheMarkedHead`.
