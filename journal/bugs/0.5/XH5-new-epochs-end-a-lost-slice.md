# XH5: new epochs end the scrub's report of a slice without an intact copy

**Found by** an independent tester.

**How it showed.** `maintain` and `remote status` exited 8 for a value that both servers had lost. After a bad sector in an earlier entry of a record, both exited 0, while `get` of that value exited 8.

**Cause.** The scrub starts new epochs for such an entry. Its file counted for one epoch, since it took every new epoch for a return to service, which settles what the scrub has found.

**Fix.** The file also has the snapshot's last loss. A new epoch without a new loss starts both passes again, and keeps the lost slices.

I first let a return end them, since the other member's file still has them. The tester objected, rightly: both members can return, one after the other, before a new pass has reached the slice. So a return that has not hashed
the member keeps them too, and the first pass of the epoch reports them from its start. Hashing them again first was not enough: the daily limit can end a step before that, and the report then has a gap.
Keeping the member out of service instead would stop every saved push for an old loss that is already reported.

**Cost.** A slice that the return itself has restored is reported until `maintain`, a repair or the pass after that one has read it again.

**Tests.** `TestLostSliceIsReportedAfterEachServerHasReturnedToService`, and `TestLostSliceIsReportedAfterNewEpochsUntilItIsSettled`, which also checks that a repair and an accepted loss end the report.
