# YH3: one commit that is dated too early makes `log --until` list later merges (a limit)

**Found by** the tester of the corrections of import.

**How it showed.** After a commit of 2002, a date 20 days ago listed the merges of the last 10 days. It is a regression of the fix of YF5.

**Cause.** That commit contradicts the ancestors of every merge behind it, and nothing says which clock was wrong.

**Fix.** None. Undoing that fix would omit merges again, which breaks a promise where this bug breaks none.

**Test.** `TestKnownIssueOneEarlyCommitListsEveryMergeBehindIt` is the expected failure.

**Outcome.** A limit, now with a warning (`TestMergeThatContradictingClocksSelectHasAWarning`). No fix exists. Take one machine without a remote, whose commits are dated 90, 100, a merge, 110, 5 and 120.
In the first history only the commit dated 5 had a wrong clock, and the merge was made at 105. In the second the clock was 110 ahead until it was corrected before that commit, and the merge
was made at -5. Both give the same bytes, because a merge has no time, and cannot get one without changing its hash on each machine. `log --until 50` must omit the merge in the first, and list it in the second. So
every program is wrong in one. The manual promises the merges that *can* have been made in the period, and an omission would break that promise.

**Review after 0.4.** Accepted as a limit. See [fault-test-review.md](../fault-test-review.md#after-release-04).
