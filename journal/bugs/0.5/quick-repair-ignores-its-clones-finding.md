# A quick repair ignores a loss that its clone has found (open)

**Found by** an independent tester, as a lead, and then reproduced with the programs.

**How it shows.** A value is corrupt on both servers, and `verify origin` in a clone without it exits 8. `repair --quick` in that clone prints "Repair is complete". `verify`, `maintain` and a full `repair` exit 8, and `remote gc` in that clone retains every pack, so nothing more is lost.

**Cause.** A quick repair hashes no slice of a server in service. The clone's findings are checked only after the operation, by `CheckCorruptions`, which must not change its result.

**Not attempted.** It was reproduced when only losses and regressions could still be fixed. A fix could add each finding that is reached and has no intact copy to the lost slices of the scrub, which a quick repair reports.

**Test.** `TestKnownIssueQuickRepairIgnoresALossThatItsCloneHasFound`.
