# After a snapshot, a series of steps scheduled the scrub on its own wrong clock

**Found by** the simulation, seed 9500260000020.

**How it showed.** Two labs whose clocks differed by 26 hours each sent about 150,000 requests in one series. Each found the other's pass of the scrub overdue, and began another, in which the other then had more to do.

**Cause.** Schedules and leases use the server's clock, unless it has stopped, which shows as a file time that does not follow that of `state`. The session keeps its most precise reading. If that preceded a snapshot, such as the end of a return to service, the clock looked stopped for the rest of the session.

**Fix.** The comparison uses the last reading. A client whose clock disagrees takes a new one if that does not follow `state`.

**Cost.** Two requests after a snapshot, for a client with a wrong clock. Beside a stopped clock, it sends them for each reading of a schedule.

**Test.** `TestSeriesSchedulesOnTheServerClockAfterItsOwnSnapshot`. The seed passes with the fix.
