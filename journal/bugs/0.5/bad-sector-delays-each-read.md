# A bad sector in a record adds 30 s to later maintenance

**Found by** an independent tester.

**Cause.** A read counts as a bad sector after seven attempts with a backoff. The sector stays in the record, and a step or a repair reads across it many times.

**Fix.** A session remembers the last bad sector of each file. A range with that sector gets two attempts, as each sector already does in the search. Every byte is still requested, so a sector that recovers is read again.
The tester's 14 commands took 11 s instead of 40 s, in one run each. Each process still pays the seven attempts once.

**Test.** `TestOnlyTheFirstReadOfABadSectorIsRetriedAtLength`.
