# A date gives an unsaved head after a split and a replacement (partly open)

- **Found by** simulation seed 7000000000305.
- **How it showed.** A rollback removed a saved push from the first server, and its witness was lost. That server accepted another push, and a sync later merged the two heads. After the second server's replacement, a date of the split gave the unsaved head.
- **Cause.** Only the difference of the two records showed the split. The replacement counts as a loss with an intact peer, so `addRecoveredHeads` did not run, and it would ignore a head that the next move contains.
- **Fix.** 629faab9 refuses the date if the split has `recovered/` branches, as in that seed. Without those, the slice of the merge still has a link with the ref and the sequence of the lost move.
  So a date beside an unmirrored move that precedes a return reads the headers of the following moves, up to the first mirrored one. It is refused if one links to a move that the record lacks.
  That also covers what release 0.5 has written.
- **Cost.** Only such a date pays: a header and a trailer for each of up to 1,024 moves, in up to five batches.
- **A merge on another branch** is behind a link to that branch. Its author had seen the lost move, so its *order* exceeds that of the last move before the split. The search therefore adds the other ref's moves down to that order, up to 1,024 in all.
  One read of that record lists them, and their headers are read together. Only a date whose moves link to another ref pays. The test is `TestDateInASplitThatAnotherBranchHasMergedIsRefusedAfterAServerIsReplaced`.
  The first version read those records one after the other, and a tester measured 7.2 s for 150 merged labs (YS2). They are now read concurrently (`TestDateBeforeAMergeOfManyBranchesReadsTheirRecordsConcurrently`).
- **Still open.** A split can exceed either limit, and a partial push that has not seen the other side on its server leaves neither a link nor a skipped sequence. In a test with 1,024 pushes to the other branch, maintenance had long stored the `recovered/` branches.
- **A merge during an outage.** An independent tester found that a merge that is pushed while the other server is down sends that side's commits again, and has no link to them. It leaves the bytes of a lab that merges its own unpushed commit.
  So such a push now skips a sequence, as one does behind a silent server that is ahead, and the search refuses a skip without a changed previous head.
  The push asks its graph whether the silent server's seen head is an ancestor of its commit, and not of the last head. A first version looked for that head among the new commits of the upload, and missed the author of that side, who had sent it before.
  The dates between the last move and the merge are refused also before the split began.
  The test is `TestDateInASplitThatWasMergedDuringAnOutageIsRefusedAfterAServerIsReplaced`.
- **Tests.** `TestDateInAMergedSplitIsRefusedAfterAServerIsReplaced`, and `TestDateInAnOutageIsAnsweredAfterAServerIsReplaced` against false refusals.
  `TestKnownIssueMergeWithoutALinkOrASkippedSequenceLeavesNoEvidenceForTheDates` is expected to fail.

These were judged from the code, and not built:

| option | why not |
|---|---|
| Refuse every date beside an unmirrored move that precedes a return | It is the only complete rule. But the ordinary failure of a disk would make every date of its outage ambiguous for good. So would the first return on a copy, or on a single server that has become a pair, for all earlier dates. |
| Refuse at any link to another ref | A fast-forward to another branch's upload is never mirrored, so healthy histories would be refused. |
| Have no limit | One date could read a header for each push of the fleet. |
| The push of the merge writes the `recovered/` branches | It sees the split only if it reads both records, so a partial push would store nothing, and neither would release 0.5. |
