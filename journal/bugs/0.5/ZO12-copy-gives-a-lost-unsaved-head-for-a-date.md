# ZO12: an offsite copy gave an unsaved head that its source had lost

- **Found by** an independent tester of the operator's tools.
- **How it showed.** The copy took a partial push, and the only disk with it was then replaced. Until the branch's next push, the copy gave that head for a date, and the pair its parent.
- **Cause.** That loss had an intact peer, so the copy inherited nothing.
- **Fix.** While a member of the source is stale, and in the first runs after its return, a run looks for the last push of each of its branches on the source. If none of the source's moves up to that order is as new, it records a loss, as for [ZO6](ZO6-copy-gives-a-discarded-head-for-a-date.md).
- **Cost.** Those runs read every record on both remotes. If a push was lost, the copy refuses the dates of every branch that has had no push since, until its next one. A replacement that loses none costs no date.
- **Test.** `TestCopyRefusesTheDatesOfAnUnsavedHeadThatItsSourceHasLost`.

| other option | why not |
|---|---|
| record each branch on which the copy is ahead | the lab usually pushes that head again before the run |
| inherit every loss | each replaced disk would cost the dates of every idle branch |
| leave the latest time of a partial push open until both servers have it | every run meets pushes in transit, and would have to append a receipt later |
| one loss for each branch | built first. An outage can leave thousands, and a snapshot holds 500 |
