# YM4: `--exclude` merges a commit of a branch that was never fetched

**Found by** the tester of the last merge fixes.

**How it showed.** The branch matched only the pattern, or had pushed its tag first.

**Cause.** The fix of YL6 examined only fetched branches, and only certain owners.

**Fix.** It examines each branch of the reflog that matches, and each that has received a commit of unknown owner.

**Test.** `TestExclusionRefusesACommitOfAnUnfetchedBranchThatMatches` fails without the fix. The tester's script passes.

**Cost.** None.
