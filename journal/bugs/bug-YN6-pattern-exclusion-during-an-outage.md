# YN6: with one server down, `--exclude` merges a commit of an unfetched branch that matches

**Found by** the tester of the corrections of the last merge fixes.

**How it showed.** As YM4, with one server killed.

**Cause.** The check by author ignored the patterns.

**Fix.** It includes the branches that only a pattern excludes.

**Test.** `TestExclusionRefusesACommitOfAnUnfetchedBranchThatMatches` fails without the fix.

**Cost.** None.
