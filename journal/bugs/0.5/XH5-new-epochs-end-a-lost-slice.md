# XH5: new epochs end the scrub's report of a slice without an intact copy

**Found by** an independent tester.

**How it showed.** `maintain` and `remote status` exited 8 for a value that both servers had lost. After a bad sector in an earlier entry of a record, both exited 0, while `get` of that value exited 8.

**Cause.** The scrub starts new epochs for such an entry. Its file counted for one epoch, since it took every new epoch for a return to service, which settles what the scrub has found.

**Fix.** The file also has the snapshot's last loss. A new epoch without a new loss starts both passes again, and keeps the lost slices.

Keeping them across a return too was rejected. A return that hashes has settled them, and the status would report them for the weeks of the next pass. After one that does not hash, the other member's file still has
them, once its own pass has reached them. A step advances both passes.

**Test.** `TestLostSliceIsReportedAfterNewEpochsUntilItIsSettled`, which also checks that a repair and an accepted loss end the report.
