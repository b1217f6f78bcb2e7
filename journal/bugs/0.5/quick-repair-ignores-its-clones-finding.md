# A quick repair ignored a loss that its clone had found

**Found by** an independent tester, as a lead, and then reproduced with the programs.

**How it showed.** A value is corrupt on both servers, and `verify origin` in a clone without it exits 8. `repair --quick` in that clone prints "Repair is complete". `verify`, `maintain` and a full `repair` exit 8, and `remote gc` in that clone retains every pack, so nothing more is lost.

**Cause.** A quick repair hashes no slice of a server in service. The clone's findings are checked only after the operation, by `CheckCorruptions`, which must not change its result.

**Fix.** With every server usable, a quick repair checks those findings before it ends, and exits 8 if a move reaches one that has no intact copy.

**A regression (ZH1), and a gap (ZH4).** My first version reported whatever was still in the clone's list after that check. A tester got a false loss from a finding that a reader had added meanwhile, and from a clone that could not be written.
It now reports only the slices that the check itself has found unreadable and reached. It also follows a change of URLs first.

**Cost.** None in a clone without findings. A clone that repairs a single server by itself during a sync, and knows of such a loss, exits 8 in that sync; that is from reading the code.

**Tests.** `TestQuickRepairReportsALossThatItsCloneHasFound`, `TestQuickRepairReportsALossOfItsCloneAfterAChangeOfURLs`, `TestQuickRepairTakesNoConcurrentFindingForALoss`.
