# `repair` ignores a push that its clone has forgotten (open)

**Found by** the simulation, seed 9700300001564.

**How it showed.** Both servers had lost the records of a saved push to new branches, and kept its marks. `repair` in the author's clone exited 8, and advised a `repair` in that clone or `--accept-loss`. Its local branches still had the commit.

**Cause.** That clone had lost power a second after the push, and the state with its saved heads is written without an fsync. A repair restores the heads that its clone remembers, and does not compare the lost marks with the local branches.
Without the power loss the test's scenario passes. A `push` of that branch after the `repair` restores it.

**Not tried.** Restoring a lost mark whose head is in a local branch with that digest.

**The checker** has a fault too, and is unchanged. `lacksCommits` reads only `missing_commit_count`, which a lost mark does not raise, so it required maintenance to heal this loss. If it also accepts the health `lost`, the seed passes.

**Test.** `TestKnownIssueRepairIgnoresAPushThatItsCloneHasForgotten`.
