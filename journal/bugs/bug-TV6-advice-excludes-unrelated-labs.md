# TV6: the advice excludes labs that have merged each other

**Found by** the third tester of the merge fixes.

**How it showed.** If a conflict named no head (TN4), labs that shared a commit stayed in `conflicting_branches`, although they had no part
in it.

**Cause.** The search kept one head at a time, and each of them needs the other.

**Fix.** It keeps a head together with the excluded heads whose commits it contains.

**Test.** `TestAdviceKeepsLabsThatShareACommitIfTheConflictNamesNoHead` fails without the fix. The tester's script passes.

**Cost.** Such a search still makes a dry run for each head: the tester measured 6 s for 100 labs, before this fix.
