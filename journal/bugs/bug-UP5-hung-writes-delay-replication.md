# UP5: hung writes on the server that is ahead delay a push behind a missed group (open)

**Found by** the tester of the fixes of pushes.

**How it showed.** With a retry timeout of 10 s, the healthy server had the commit after 57 s. Since the fix of UP1, the push in the Go test instead exits 6.
Nothing is split or lost.

**Cause,** by reading. The replication steps also write leases and cursors to the hung server, and each such write waits for the retry timeout.

**Attempt, undone.** The push started replication only once both servers had acknowledged an append. The push in the test took 19.6 s instead of 54.7 s, and
still exited 6. That caused [WP5](bug-WP5-barrier-splits-a-push.md), which was worse.

**Test.** `TestKnownIssueHungWritesDelayAPushBehindAMissedGroup` is the expected failure.
