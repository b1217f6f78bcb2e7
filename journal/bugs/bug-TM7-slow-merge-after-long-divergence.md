# TM7: a merge after a long divergence reads all of its commits

**Found by** the tester of the merge fixes.

**How it showed.** Two branches of 50,000 commits merged each other twice. The next merge took over 60 s in a lazy clone, against 1.7 s in
0.3.

**Cause.** The fix of ST1 read the writes of every commit between nested bases, where one more fold would have ended the recursion.

**Fix.** It reads at most 64 commits for each fold so far.

**Test.** `TestMergeAfterALongDivergenceDoesNotReadItsCommits` fails without the fix. The tester's script passes.
