# YH3: one commit that is dated too early makes `log --until` list later merges (open)

**Found by** the tester of the corrections of import.

**How it showed.** After a commit of 2002, a date 20 days ago listed the merges of the last 10 days. It is a regression of the fix of YF5.

**Cause.** That commit contradicts the ancestors of every merge behind it, and nothing says which clock was wrong.

**Fix.** None. Undoing that fix would omit merges again, which breaks a promise where this bug breaks none.

**Test.** `TestKnownIssueOneEarlyCommitListsEveryMergeBehindIt` is the expected failure.
