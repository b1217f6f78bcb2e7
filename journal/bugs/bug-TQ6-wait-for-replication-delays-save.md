# TQ6: the wait for a missed push keeps a commit off the healthy server

**Found by** the second tester of the protocol. It is a cost of the fix of LIM9; 0.3 does not wait. No data is lost.

**Steps.**

1. While the second server is down, push `main` and a branch with a value of 12 MB together.
2. Start that server behind a link of 200 KB/s.
3. In another clone, with a retry timeout of 10 s, commit one key on `main` and sync.

**How it showed.** Neither server had the commit for 109 s, and the sync then exited 5. With 0.3 the first server has it after 1 s. With a backlog
of a few bytes, no rate limit and a timeout of 60 s, the sync took 21 s instead of 0.5 s; that was not traced.

**Cause.** `waitForReplication` precedes both commits, and checked its timeout only between steps. A step overruns its duration by the transfer
of a large value, so the wait had no bound.

**Fix.** The steps are cancelled once they have taken a minute in all, and the push continues without the lagging server.

**Test.** Without the fix, the push of `TestPushBoundsItsWaitForTheReplicationOfALargeValue` takes 226 s of a simulated clock.

**Cost.** A cancelled step wastes the transfer of its last value. Maintenance or `bkv maintain` must copy a value that needs over a minute.

**Second fix.** Before its first step the push commits on the server that is ahead, as a single copy. A new tag still waits for the first server.
`TestReplicationDoesNotDelayTheCommitOnTheHealthyServer` was the expected failure, and the script passes. If the first server is the one that lags,
racing pushes are not ordered meanwhile, as during its outage.
