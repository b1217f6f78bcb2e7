# TM2: a merge panics after an old conflict on the rules

**Found by** the tester of the merge fixes.

**How it showed.** Three labs that had once resolved a conflict on `.bkv-merge.toml` crashed in a later merge.

**Cause.** The fix of ST1 wrote the memoized sentinel of that key into every projection, where no fold had a record of it.

**Fix.** The projections have the bases' own rules, which the fold merges again.

**Test.** `TestNestedBasesWithConflictingRulesGiveTheResultOfTheFullRecursion` panics without the fix. The tester's script passes.
