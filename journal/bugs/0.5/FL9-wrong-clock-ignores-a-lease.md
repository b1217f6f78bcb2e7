# FL9: a lab with a wrong clock ignores the leases of maintenance

**Found by** reading the code, after the simulation had shown the same mistake in the schedules of the sweeps.

**How it shows.** A lab whose clock is off by more than the lock timeout runs a step beside the lease's holder, and the others ignore its claims. That repeats work and logins, and loses nothing.

**Cause.** `catchup.(*lease).isBlockedBy` compares the time in the holder's claim with the reader's clock.

**First attempt.** A claim that seemed to have expired also had to be old by its file's time and `ReadSharedTime`. That passed a directed test with slow and fast holders and readers, but two of 200 schedules of `TestGCSchedules`
no longer healed. In the one that was traced, every step found a dead holder's file recent, as it does if the server's file times stop. A lease that never expires is worse than repeated work, so the change was withdrawn.
A watcher could instead time an unchanged claim on its own monotonic clock, as a waiting push does. A command that runs once cannot.

**Fix.** No seeded schedule stops the file times, so that guess was wrong. The likely cause is that a file's time is that of its last append: behind a torn claim no other counts, and each contender renewed the dead holder's lease.
So the file's time now dates a claim only if that is the last one in the file, and is asked only before the reader's own append. A server whose file times have stopped falls back to the reader's clock, as the schedules do.

**Cost.** A stat for each claim that seems to have expired, and two more requests if the session has not read that server's clock. The claim of a dead lab with a wrong clock now lasts for the lock timeout, like any other.
Two labs whose clocks disagree can still both win if they claim in the same round trip, and they ignore each other's reservations.

**Tests.** `TestLeaseLastsForItsTimeoutOnAnyClock`, `TestClaimThatDoesNotCountRenewsNoLease`.
