# KB12: a new clone exits 8 even after `--accept-loss`

**Found by** the review of the design.

**How it showed.** With an ancestor's commit or value lost everywhere, every full clone failed.

**Cause.** A clone required the whole history, and the remote recorded only digests of what was given up, in a derived file.

**Fix.** The remote lists each lost object, and the certain ancestors of each lost commit. A walk skips a listed object without a copy, and
continues from a listed commit with those ancestors (package `loss`). That rule also ends TS2, TS7, TY1, TY3, TY5 and UO1. It replaces the
search of the length record for a head behind a gap, the deferral of such a history, and two checks that took any earlier accepted loss as permission.

**Test.** `TestFullCloneAfterTheAcceptedLossOfAnAncestor` was the expected failure. `TestClonesWorkAfterAnAcceptedLoss` compares ancestry and merge
bases with those of a clone that has lost nothing, and the simulation clones, reads and syncs after an accepted loss. Between them they found:

- An old clone pushed a ref to a lost commit, or relied on ancestors that the servers could no longer reach. A push now sends those.
- A corrupt commit record decoded to a commit with another parent hash, which was then listed in place of the real one.
- A lazy clone with a deferred history tried to send an incomplete ancestor again.
- The first scrub after the acceptance reported commits that no ref needs as missing, until the next step.
- A value whose chunk list is lost could not be overwritten (`TestLostValueCanBeOverwritten`).
- A branch that stayed at its incomplete head cost an intact commit its recovered branch. Such a branch now moves back.

By reading, a download from both servers cancelled one half when the other met a lost object, so that intact objects could count as lost.

**Changed tests.** `TestLostCommitInTheHistoryOfARefDoesNotHideItsLostHead` required exit 8, and now that the head is pushed back.
`TestCommitsAfterAnAcceptedLostValueGetTwoCopies` now expects the accepted loss, and not the stopped server, as the cause of the failed read.

**Cost.** One request in a clone's first push of each epoch after the first, and up to two for each server after a failed download.
`--accept-loss` starts two epochs. A merge whose base a gap may hide exits 8. `verify` of the remote still exits 8, and names the losses as accepted.

**Tried.** Writing the descendants again caused TR2 and TR3. Writing only the lost objects back before a push missed the lost commit's own
lost ancestors, whose hashes nobody had recorded.
