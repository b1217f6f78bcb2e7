# XH6: the push that completes a partial one exits 0 without a mark

**Found by** an independent tester, on the real programs.

**How it showed.** A push was partial, and another lab built on it during the outage. The first lab pushed again, and exited 0. One server then lost the end of the record, the other was replaced, and nothing reported the loss.

**Cause.** The mark travelled with the witness, which needs an own last entry on every member, and with one head. The stored result of the partial push replaced the entry on the first server, whose last one was now the other lab's.

**Fix.** A verdict that saves a head sends a mark of the pushed commit unless the witness has carried one, or an earlier push is known to have saved it. That also covers repeats of two different heads.
A receipt of a leader and a sync without a push rest on such a verdict.

**Rejected.** Repeating the last move wherever it is not the clone's own. That gives a witness too, but the labs of a shared branch would answer each other's repeats for a whole outage.

**Cost.** One unsynced append to each server, in those pushes only. They still send no witness, so the loss is noticed by `repair`, `verify`, `remote status` and the pass of the marks, and not by the next push.

**Test.** `TestLossOfAHeadIsReportedIfOthersHaveBuiltOnItBeforeItWasSaved`.

**A mark of a commit that was never a head.** Seed 9000000000145 failed at 7a2ddc17: a sync confirmed its own commit, which only its merge had brought to the servers, and marked it.
That mark is true, and the pass releases it like any ancestor. The simulation had required a move with exactly that head, and now requires one that contains it.
`TestPushOfAnAncestorOfAnUnsavedHeadSendsAMarkThatARepairReleases` has that case.
