# TN5: `--exclude` mistakes the owner after an outage and a replacement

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

In the tester's third variant, lab 17's unsaved push is lost and never repeated, so `origin/lab/17` does not contain the commit, and no record links
the two. Once a clone has seen a repaired loss, or a merged head on only one server, `--exclude` therefore exits 2 for a commit whose author pushes an excluded branch, and no other that contains
it (`findLostPushes`). `TestExclusionRefusesACommitWhosePushIsLost` was an expected failure, and `TestExclusionRefusesALostPushBeforeTheRepair` fails without the second condition.

**Cost.** For a commit from before a loss whose author pushes several branches, `revert A..B` needs `--mainline`. After both servers have been
replaced, so does one that another branch contains. After any loss, and during an outage, `merge --exclude` reads the reflog, and offline waits for the retry timeout.

**What stays open.** The author proves nothing if the labs share one (`TestKnownIssueExclusionMergesALostPushOfASharedAuthor`), or commit and push under
different ones. Offline, a clone that has seen no loss or outage warns and merges.

No rule is right for both histories of a shared author. In one history, lab 17 commits, its push is lost, and lab 18 has pulled it. In another, lab 18 makes that commit itself.
The commits and every remaining record are equal, since they name only the author. The first exclusion must be refused, and the second must merge.

**What failed.** Refusing every commit with an unknown owner blocked all exclusions of such labs after an ordinary replacement
([WG2](bug-WG2-exclusion-refused-after-a-replacement.md)), and missed a push after the repair ([WG5](bug-WG5-lost-push-arrives-after-the-repair.md)).

**The last attempt.** A reviewer noted that a refusal is safe in both histories. It was built: a commit was also refused if its author pushes a merged branch. The expected failure
then passed, but labs with one author could exclude nothing while either server was down, or after a replacement, although no push was lost. It was not kept.

Two other parts are fixed. The check runs during every outage, whatever the author of the fetched head (`TestExclusionRefusesAnUnfetchedPush`). Offline after a loss, a commit by the
excluded head's author is refused (`TestOfflineExclusionRefusesACommitOfTheExcludedAuthorAfterALoss`), so labs with one author then need a server.

**Outcome.** Fixed by replacing the mechanism; see [commit-ownership.md](../commit-ownership.md). The text above describes release 0.4.

**Review after 0.4.** The case that it does not cover is reproduced by `TestKnownIssueExclusionMergesTheLostHeadBesideAKilledPush`. See [fault-test-review.md](../fault-test-review.md#after-release-04).

**Format 3** refuses that case. A move cannot supply the fact: `IsMirrored` is about the slice, and the killed push has it. `IsOnPeer` is only in the second server's entry, which is the lost one.
But a saved push sends a witness to both servers. The bound is now the last move whose entry has a witness from before the loss (`markWitnessed`). That costs one read of the witness file,
only after a loss. A missing witness, as of an upgraded move, gives an earlier bound, and so only more refusals.
