# TH1: a process that is paused inside the store's own lock blocks others without a timeout

**Found by** the tester of the fixes of hangs.

**How it showed.** A `put` that was paused with the manifest lock hung `fetch` and `push`. A `fetch` that was paused with the lock of side
files hung `put`, which 0.3 did not.

**Cause.** Those locks have no heartbeat. The fix of CL3 wrote each heartbeat under the second one.

**Fix.** A heartbeat is written without that lock, since only one holder writes it. The heartbeat has moved into the store, and covers
its own locks too. Their holder writes the first one after 2 s, or at once if it had to wait, so an uncontended commit writes none. That alone
failed the script, because the timeouts of queued commits added up, so a waiter that times out leaves a mark for the next ones. The commit
graph is a cache, so a process that has waited 10 s for its lock continues in memory.

**Test.** `TestPausedWriterOfASideFileDoesNotBlockAPut`, `TestWaitForAPausedWriterOfTheManifestEnds`, `TestCommitWaitsForASlowHolderButNotForAPausedOne`
and `TestPausedWriterDoesNotBlockQueries` fail without the fix. The script passes.

**Cost.** One timer for each lock. A holder of release 0.3 writes no such heartbeat, so it counts as paused if one write outlasts the retry timeout.
