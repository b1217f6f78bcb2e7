# A quick repair ignored a loss that its clone had found

**Found by** an independent tester, as a lead, and then reproduced with the programs.

**How it showed.** A value is corrupt on both servers, and `verify origin` in a clone without it exits 8. `repair --quick` in that clone prints "Repair is complete". `verify`, `maintain` and a full `repair` exit 8, and `remote gc` in that clone retains every pack, so nothing more is lost.

**Cause.** A quick repair hashes no slice of a server in service. The clone's findings are checked only after the operation, by `CheckCorruptions`, which must not change its result.

**Fix.** With every server usable, a quick repair checks those findings before it ends, and exits 8 if a move reaches one that has no intact copy.

**A regression (ZH1), and a gap (ZH4).** My first version reported whatever was still in the clone's list after that check. A tester got a false loss from a finding that a reader had added meanwhile, and from a clone that could not be written.
It now reports only the slices that the check itself has found unreadable and reached. It also follows a change of URLs first.

**Two more regressions, which are open, without an attempt or a test.** A further tester found both, with the programs. The check judges whole slices, so it also reports one whose values are in another slice (ZI1).
It takes a peer whose directory has just become empty for one without a copy (ZI2), in 6 of 24 timings; that cause is from reading. The fix stays, since both are false alarms, and the old bug hid a loss.
In 2,681 comparisons with the earlier program, the only change was from exit 0 to 8, and `verify` then exited 8 too.

**Cost.** None in a clone without findings. I expected a sync that repairs a single server by itself to fail more often, but its exit codes were unchanged in 84 cases.

**Tests.** `TestQuickRepairReportsALossThatItsCloneHasFound`, `TestQuickRepairReportsALossOfItsCloneAfterAChangeOfURLs`, `TestQuickRepairTakesNoConcurrentFindingForALoss`.
