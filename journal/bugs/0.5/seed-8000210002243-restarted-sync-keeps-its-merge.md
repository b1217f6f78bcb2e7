# A sync that had repaired its server kept a merge after a conflict

**Found by** the simulation, seed 8000210002243 at bd42babe.

**How it showed.** A sync reported a conflict and "nothing was changed", but the local branch had moved to a merge commit (promise 5).

**Cause.** Its first round had merged. It then noticed that the single server had lost a fetched push, repaired the server, and started again.
That second call had a new `syncMerger`, which knew of no earlier merge, and so undid none when its own merge was a conflict.

**Fix.** Both calls share one `syncMerger`. No request changes.

**Test.** `TestConflictAfterTheRepairOfASyncLeavesLocalBranch`.
