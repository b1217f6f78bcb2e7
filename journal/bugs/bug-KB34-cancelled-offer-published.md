# KB34: a sync that reported a conflict can still publish its commit

**Found by** the author of the merge queue, by reading.

**How it showed.** Lab A's offer conflicts with the head. Lab B's commit reverts the conflicting change, so B's merge of both is clean. B reads the offers,
A cancels its offer and reports the conflict, and B then pushes the merge with A's commit.

**Cause.** A cancellation is a refused entry, so it changes nothing that a leader's push expects.

**Fix.**
- The author reads its cancellation back, and then updates the branch to its own head on each server, which gives the ref a new token.
- A leader's push needs the token that it read with the offers. On the second server it may still follow a head that has moved.
- A leader omits the offers that precede records which a checkpoint has hidden from it, since those may have cancelled them.
- If the branch has moved since the author's fetch, the author merges again, and succeeds if its commit is there.

**Test.** `TestLeaderDoesNotPublishTheOfferOfASyncThatReportedAConflict` fails without the fix, and its second case without the third rule.
`TestSyncReportsNoConflictIfALeaderHasPublishedItsOffer` and `TestConflictedSyncReportsAnOfferThatItCannotCancel` cover the other outcomes.

**Cost.** A sync that has offered a commit and then conflicts makes three more barriers and one more entry on each server. That entry can make a leader
repeat its merge. With 30 lazy syncs of one branch over HTTP, with faults and without conflicts, ten alternating rounds on a loaded machine had a p99 of 2.3 to 4.8 s
(median 2.8), against 2.7 to 3.5 s (median 3.1) before. A storm with conflicts was not measured.

**What remains.**
- A sync that cannot reach a server cannot cancel there. In one history a leader is about to merge its offer on that server, and in another none is; the
  sync gets no reply in both. So its status is `unknown`, and its error says that the commit may still be merged. It says the same while the two heads differ,
  or after the branch has moved in six rounds. A sync that is killed or exits 6 cancels nothing.
- A leader of release 0.3 or earlier repeats its push with the new token, and so can still publish the commit.
