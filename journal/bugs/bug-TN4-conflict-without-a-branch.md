# TN4: the advised exclusions still conflict

**Found by** the second tester of the merge fixes.

**How it showed.** A lab that had pulled an old value, and one that had made main's later change itself, conflicted in 12 of 36 orders. The
advice named neither.

**Cause.** The fold joined the two before main. No head differed from ours, so the conflict named none, and the search took that for
success.

**Fix.** If a conflict names no head, the search starts with all of them excluded, and keeps as many as merge. The conflict itself stays,
since the format gives it.

**Test.** `TestAdviceMergesAlthoughTheConflictNamesNoHead` fails without the fix. The tester's script passes.
