# UP5: hung writes on the server that is ahead delay a push behind a missed group (open)

**Found by** the tester of the fixes of pushes.

**How it showed.** With a retry timeout of 10 s, the healthy server had the commit after 57 s. Since the fix of UP1, the push in the Go test instead exits 6.
Nothing is split or lost.

**Cause,** by reading. The replication steps also write leases and cursors to the hung server, and each such write waits for the retry timeout.

**Fix.** The push starts replication only once both servers have acknowledged an append. The push in the test took 54.7 s, and takes 19.6 s.

**Still open.** It exits 6 instead of 5, since replication appends a barrier to its source.

**Test.** `TestKnownIssueHungWritesFailAPushBehindAMissedGroup` is the expected failure.
