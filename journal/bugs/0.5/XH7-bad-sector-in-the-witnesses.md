# XH7: one bad sector in the witnesses makes every sync partial

**Found by** an independent tester, who made a sector of each kind of file unreadable in turn. Release 0.5 has it too.

**How it showed.** Every fetch and sync of a clone whose stored offset lay in that sector exited 5 after a retry timeout, for good. `repair` and `verify` found nothing.

**Cause.** The read that guesses the newest witness lacked `ZeroesBadSectors`, and the offset advances only after a success. The read of a lease lacked it too, and cost each step two timeouts.

**Fix.** Both have it. The only other read without it is that of the marker which a push has just appended, whose failure leads to a side file.

**Test.** `TestBadSectorInTheWitnessesOrALeaseStopsNoCommand`.
