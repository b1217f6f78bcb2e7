# LIM12, LIM10, LIM11: a head is replaced, or a branch splits (open by choice)

**Found by** the history checker.

**How it shows.** A server is restored to before a saved push, and accepts a diverged one while the other server is down, with exit 5. Healing then gives its branch the saved head, and
keeps the unsaved one as `recovered/`.

**Test.** `TestKnownIssueHealingReplacesTheUnsavedHeadOfARestoredServer`, an expected failure. It also checks the `recovered/` branch.

**Verdict.** All three follow from accepting a push on one server while the other does not answer.

| limit | history 1, in which the push should be accepted | history 2, with the same replies |
|---|---|---|
| LIM12 | The other server is down, and this one is current. | This one was restored, and the other has a saved commit. |
| LIM10 | The other server is down. | It is cut off from this client only, and accepts another lab's push. |
| LIM11 | The second server's head stays as it was last read. | Another lab's push reaches only the second server just after that read. |

After history 2 of LIM12, the two heads may conflict, so healing cannot merge them. The branch must then lack the saved commit, or drop the unsaved head, or the server must stay
out of service until a person merges. Healing drops the head, and no commit is lost. For LIM11, reading both records before the first entry would only shorten the interval, at one more round trip. Exit 5 is
true in either case.

Requiring both servers for every push would remove LIM12, and requiring the first would remove LIM10. Both stop pushes during an outage, which the design does not accept.

**Review after 0.4.** Accepted as a limit for conflicting heads. Mergeable heads stay open. See [fault-test-review.md](../fault-test-review.md#after-release-04).

**Format 3.** The same, and both tests are ported. Healing merges no heads there either, not even those of a split between two members in service: a merge needs the
branch's rules and owners, which are a `sync`'s. Keeping the unsaved head until a sync was rejected, since the member would return to service without a saved commit on
that branch. The test now also shows that the author's next `sync` merges a mergeable head.

**Fix for mergeable heads.** A return to service now merges them under the stored rules, which gives the commit that a sync would. The stale member moves from its own head to that merge, so no
move drops a commit, and the other member follows by a fast-forward. A conflict, unrelated histories, a lost object or any accepted loss gives the old result. The `recovered/` branch is written first in
either case, and listings omit it once it is merged. `TestHealingMergesAMergeableUnsavedHead` compares the hash with a clone's own merge.
In my first version a second healer replaced the first one's merge by the saved head, since it relied on its earlier comparison (seed 7000000801381).

**After an accepted loss.** Any line of `absent` prevented the merge for good, on every branch. Now only a lost commit does, which can hide the merge base, and an unsaved head that shares a commit with a discarded head which the
saved one lacks. Without that check, the merge publishes a commit whose lost objects no line excuses (`TestHealingMergesNoUnsavedHeadThatHasADiscardedCommit`). A merge above 64 MiB still needs a `sync`.

**After the loss of a commit.** The graph itself refuses a merge whose base a gap may hide, so healing needs no rule of its own for that. If the history of a discarded head is unreadable, the slices decide:
the unsaved head is merged unless it reaches one that either member lists as absent, short of the moves that the other member proves. That costs a header for each unsaved push.
`TestHealingMergesAnUnsavedHeadAfterTheLossOfACommit` shows the merge, and `TestHealingMergesNoUnsavedHeadThatHasTheParentOfALostCommit` fails without the check.

**Still open** is a merge above 64 MiB (`TestKnownIssueHealingMergesNoUnsavedHeadAboveOneSlice`). I did not build an upload in parts for it: a return would then wait for a merge of any size, within one step of a watcher, and could not resume it.
