# UG3: a lazy clone keeps a gap after its commit is restored

**Found by** the tester of the fix of KB12.

**How it showed.** Merges across the former gap exited 8 for good.

**Cause.** Nothing closed a gap, or rebuilt the graph.

**Fix.** Those of UG1 and UG2.

**Test.** `TestFetchClosesAGapThatARepairHasRestored`. The script failed before, and passes.
The test fails if `DownloadRestored` does nothing.
