# ZO6: an offsite copy gave a head that `--accept-loss` had discarded

- **Found by** an independent tester of the operator's tools.
- **How it showed.** The copy had a head whose value then rotted on both servers, and a repair moved the branch back. For a later date the pair gave the parent, and the copy that head, both with exit 0.
- **Cause.** A copy skips a move to an ancestor, and such a repair records no loss that it could [inherit](copy-gives-a-lost-head-for-a-date.md).
- **Fix.** Before it copies, a run compares its heads with those that the source's `absent` lists as discarded. It records one loss with the highest order of those moves, which lasts like a restore.
- **Cost.** The copy refuses the dates of every branch that has had no push since that head, until its next one. After a return from that copy, the pair refuses their dates up to that head. A run with new pushes reads `absent` again if the source has had a loss or a collection.
- **Test.** `TestCopyRefusesTheDatesAtWhichItsSourceHadDiscardedAHead`.

| other option | why not |
|---|---|
| compare after the copy | built first. If a lab has restored the head before the run, the copy takes that move, and the sequences agree |
| stop the copy's time while it is ahead | an idle branch would stop it for good, and the interval is answered again once it advances |
| two moves in one entry, back and forth | it would affect only that branch, but the second server of a pair has an equal head, and skips them |
