# A push to a split branch has an unknown outcome without a fault

**Found by** the simulation, seed 9900000000049, after a change of the push's requests had shifted the schedules.

**How it showed.** A push was killed after its entry on the first server, and a copy of its clone then moved the branch on the second. Every later `push` of that head exited 6
with "an append was not acknowledged", although both servers answered and the command had appended no entry.

**Cause.** The refusal by the second server ended the push before any entry. The first server's entry had no confirmation and no stored result, so the push could report neither exit 3 nor exit 5.

**Fix.** `attempt.repeatRefusedHeads` repeats that entry, as any push does that finds its head in a record. The result is then exit 5. It stays unknown for an entry of an earlier epoch, whose closure the push has not proven.

**Test.** `TestPushOfAnUnconfirmedHeadToASplitBranchIsPartial` in `internal/transfer/push`.
