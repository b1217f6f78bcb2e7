# TN5: `--exclude` mistakes the owner after an outage and a replacement (open in part)

**Found by** the second tester of the merge fixes.

**How it showed.** Lab 17 pushes while the first server is down, lab 18 pulls that and pushes, and the second server later loses its disk.
`--exclude` of lab 17 merges its commit, and `revert A..B` of lab 18 undoes it.

**Cause.** Only the lost record showed that lab 17 was first. The remaining one marks lab 17's later entry as a catch-up, which was ignored.

**Fix.** A commit has a set of possible owners (`listPossibleOwners`): its first branch on each server, and each branch of which only copies
of the push remain. If the push left no trace, the commit's author decides. After a loss, the owner is unknown unless that author made the
first remaining push, and pushes no other branch.

**Test.** `TestExclusionKnowsTheOwnerAfterAnOutageAndAReplacement` was an expected failure. `TestRevertedRangeLeavesACommitWhosePushIsLost` has
the push without a trace. `TestRevertedRangesHaveOnlyTheirOwnersCommits` generates outages and replacements: in 200 histories no revert
undid another lab's commit.

The tester's script passes in two of its three variants. In the third, lab 17's unsaved push is lost and never repeated, so `origin/lab/17`
does not contain the commit. The revert now refuses. `--exclude origin/lab/17` still exits 0, since no commit of that revision is merged.
That stays open (`TestKnownIssueExclusionMergesACommitWhosePushIsLost`): no record links the commit to lab 17, and the servers would be the
same if lab 19 had made it under that author. Refusing would block every exclusion after a replacement.

**Cost.** For a commit from before a loss whose author pushes several branches, `revert A..B` needs `--mainline`. After both servers have been
replaced, so does one that another branch contains.
