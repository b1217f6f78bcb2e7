# UG1: a full clone never downloads what it has skipped as lost

**Found by** the tester of the fix of KB12.

**How it showed.** After a lab's `repair` had restored the objects, `get` in a full clone still exited 8, and `log` still skipped the commits.

**Cause.** The clone's entries never expired, and a fetch stops at the indexed descendants of the skipped object.

**Fix.** The first fetch of each epoch, and each `repair`, looks for the listed objects again. It closes a gap once it has the history behind it.
A full clone with accepted losses also downloads on demand, which covers a restore later in the same epoch.

**Test.** `TestFetchClosesAGapThatARepairHasRestored`. The script failed before, and passes.
The test fails if `DownloadRestored` does nothing.

**Cost.** One search for the lost objects in each epoch. Closing a gap rebuilds the commit graph.
