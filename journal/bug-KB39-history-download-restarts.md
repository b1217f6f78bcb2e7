# KB39: a download of deferred history does not resume (open)

**Found by** the stress tests of 0.2.

**How it showed.** Killed at 90%, the download moves all of its 5 MB again. The replay of a record without a checkpoint, and a clone, also
need memory in proportion to the history; that was not measured again.

**Cause.** The walk runs from the newest slice to the oldest, and stops only at a commit in the graph. The graph gets a commit once all of
its ancestors are local, which is at the end.

**Fix.** None was written. The walk would have to store the links that it has yet to follow. Failed transfers within one command are retried
without a restart.

**Test.** `TestKnownIssueKilledDownloadOfDeferredHistoryStartsAgain`, an expected failure.
