# RM2: the loss of a push counts as accepted if its commit was once given up

**Found by** an independent tester of the marks.

**How it showed.** The loss of a commit was accepted, and its author restored it and pushed a tag of it. Both servers lost that tag, and `repair`, `verify` and `remote status` exited 0.

**Cause.** `absent` lists the commit for good, and that excused its mark on any ref.

**Fix.** An entry excuses a mark only on a ref that has a record, and only if it has discarded the commit from that ref or may hide it as an ancestor.
A record that loses exactly the entry which restored a discarded head equals the one after the acceptance. The [acceptance](RM3-backup-revives-an-accepted-mark.md) of the first mark tells the two apart: a mark beside it is a later one.
The first fix gave no acceptance to a head that had no mark, or that release 0.5 had discarded. Each pass of the marks now adds one for every discarded head in `absent` that lacks it.
It requires that a recent move has replaced that head, since the line precedes the move: an earlier acceptance would make the first mark look like a second one.

**Cost.** A pass reads `absent` once. Wrong guess: that a remote without a loss in its snapshot can skip that read. A discarded head need not start new epochs.

**What a pass misses.** Release 0.5 discards a head, and its restore and second loss both precede the next pass. The records, the marks and `absent` then equal those of a marked push that release 0.5 has discarded once.
Not excusing that mark would report each acceptance by release 0.5 as a loss again. It cannot happen after `remote upgrade`, which runs a pass and locks that release out.

So is a discarded commit that no recent move has named, such as the first of a push of two, if a clone later pushes exactly that one. The first version gave every discarded commit an acceptance.
11 of the 200 seeds of `TestLastCopySchedules` refused that, since I10 lets a mark name only an accepted head. It would also add 64 bytes for each discarded commit, so the rule was narrowed and the check kept.

**The push stores the fact.** Both arguments looked only at the reader. The push that saves a discarded commit knows that it does, since it has read `absent`. It now sends an acceptance with its mark, in one unsynced append, which no other push pays for.
A push of release 0.5 has no mark at all until the next pass.

**Tests.** `TestAcceptedLossOfARestoredCommitHidesNoLostRecord`, `TestSecondLossOfARestoredHeadNeedsAnotherAcceptance`, `TestSecondLossOfARestoredHeadWithoutAFirstMarkIsReported`, `TestSecondLossOfAHeadThatRelease05HasDiscardedIsReportedAfterAPass`.
For the push: `TestSecondLossOfAHeadThatRelease05HasDiscardedIsReportedBeforeAPass`, `TestLossOfAPushOfADiscardedCommitThatWasNeverAHeadIsReported`.
