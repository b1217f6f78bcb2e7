# RM2: the loss of a push counts as accepted if its commit was once given up

**Found by** an independent tester of the marks.

**How it showed.** The loss of a commit was accepted, and its author restored it and pushed a tag of it. Both servers lost that tag, and `repair`, `verify` and `remote status` exited 0.

**Cause.** `absent` lists the commit for good, and that excused its mark on any ref.

**Fix.** An entry excuses a mark only on a ref that has a record, and only if it has discarded the commit from that ref or may hide it as an ancestor.
A record that loses exactly the entry which restored a discarded head equals the one after the acceptance. The [acceptance](RM3-backup-revives-an-accepted-mark.md) of the first mark tells the two apart: a mark beside it is a later one.
A discarded head that had no mark, or that release 0.5 has discarded and a clone has restored before the next update of the marks, gets no acceptance. Its second loss is still excused.

**Test.** `TestAcceptedLossOfARestoredCommitHidesNoLostRecord`, `TestSecondLossOfARestoredHeadNeedsAnotherAcceptance`. `TestKnownIssueSecondLossOfARestoredHeadWithoutAFirstMarkIsExcused` shows the open rest.
