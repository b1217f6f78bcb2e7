# TH1: a process that is paused inside the store's own lock blocks others without a timeout (partly open)

**Found by** the tester of the fixes of hangs.

**How it showed.** A `put` that was paused with the manifest lock hung `fetch` and `push`. A `fetch` that was paused with the lock of side
files hung `put`, which 0.3 did not.

**Cause.** Those locks have no heartbeat. The fix of CL3 wrote each heartbeat under the second one.

**Fix.** A heartbeat is written without that lock, since only one holder writes it. The wait for the manifest, side-file and commit-graph
locks still has no bound. They are held for one write or fsync, and the wait ends when the process resumes or is killed. A heartbeat for
them has not been tried.

**Test.** `TestPausedWriterOfASideFileDoesNotBlockAPut` fails without the fix. `TestWaitForAPausedWriterOfTheManifestEnds` is an expected
failure, and the tester's script still shows that case.
