# UP5: hung writes on the server that is ahead delay a push behind a missed group (open)

**Found by** the tester of the fixes of pushes.

**How it showed.** With a retry timeout of 10 s, the healthy server had the commit after 57 s. Since the fix of UP1, the push in the Go test instead exits 6.
Nothing is split or lost.

**Cause,** by reading. The replication steps also write leases and cursors to the hung server, and each such write waits for the retry timeout.

**Fix.** None was attempted, for lack of time.

**Test.** `TestKnownIssueHungWritesDelayAPushBehindAMissedGroup` is the expected failure.
