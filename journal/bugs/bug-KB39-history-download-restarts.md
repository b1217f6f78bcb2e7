# KB39: a download of deferred history does not resume

**Found by** the stress tests of 0.2.

**How it showed.** Killed at 90%, the download moves all of its 5 MB again. The replay of a record without a checkpoint, and a clone, also
need memory in proportion to the history; that was not measured again.

**Cause.** The walk runs from the newest slice to the oldest, and stops only at a commit in the graph. The graph gets a commit once all of
its ancestors are local, which is at the end.

**Fix.** A side file holds the stored slices and the links that remain, also for a lazy fetch of many commits. Extents are read in growing
batches: read all at once, they ended together, and a kill at 90% still lost everything.

**Test.** In `TestKilledDownloadOfDeferredHistoryResumes`, the second download moves 1.25 of 5.02 MB, and 131 of 281 KB for small pushes.

**Cost.** A round trip for each batch, and a local sync for each save; neither was timed. Memory still grows with the history.
