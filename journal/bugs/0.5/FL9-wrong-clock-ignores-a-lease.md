# FL9: a lab with a wrong clock ignores the leases of maintenance (open)

**Found by** reading the code, after the simulation had shown the same mistake in the schedules of the sweeps.

**How it shows.** A lab whose clock is off by more than the lock timeout runs a step beside the lease's holder, and the others ignore its claims. That repeats work and logins, and loses nothing.

**Cause.** `catchup.(*lease).isBlockedBy` compares the time in the holder's claim with the reader's clock.

**Attempt.** A claim that seemed to have expired also had to be old by its file's time and `ReadSharedTime`. That passed a directed test with slow and fast holders and readers, but two of 200 schedules of `TestGCSchedules`
no longer healed. In the one that was traced, every step found a dead holder's file recent, as it does if the server's file times stop. A lease that never expires is worse than repeated work, so the change is withdrawn.
A watcher could instead time an unchanged claim on its own monotonic clock, as a waiting push does. A command that runs once cannot.

**Test.** `TestKnownIssueClientWithAWrongClockIgnoresALease`, which is expected to fail.
