# SM12: an interrupted admission of a new disk retires the intact server

**Found by** the simulation, with seeds 900739007, 900743505 and 900745455 at 6133a9d. It was caused by the fix of PR2, and was never released.

**How it showed.** `repair --start` on a new second disk ended just after it had created its marker there. The next one, in a new clone, took the intact
server out of service.

**Cause.** A disk without a `format` has no known index, and counted as the first server. Its own admission then looked like that of the other server.

**Fix.** The check of a retirement takes the index from the server that has one.

**Test.** `TestInterruptedAdmissionOfAnEmptyDiskDoesNotRetireTheOtherServer` fails without the fix. The three seeds pass with it. 900713987 at c257141 and
900725453 at d465669 failed the same check after a disk was changed, and were not replayed with the fix.
