# N17, N18: results that depend on the order of merges

**Found by** the review of the fault tests, and listed by the independent check of 9dcd9345.

## N17, open

Two heads write one value, and a third deletes it after merging only the first. If the equal writes were merged before, the deletion wins without a conflict.
The other order keeps the second write, which the manual promises, so only the first can become a conflict.

I built that for two heads with one base: a step conflicted if it replaced a value that a run of the other side's own commits had also written. N17's test then passed, but

- two labs that write the same date conflicted as soon as one wrote the next date before pulling, which is the same history with a replacement for the deletion;
- 14 of the other 93 tests of package `merge` failed, among them the comparisons with the brute-force and version 2 models, so right merges became conflicts; and
- each pull had to look up every key of the lab in both ends of every run of the fleet, where it now reads none.

That rule was too wide. If the third head writes a *new* value, the other order is a conflict, so no two clean results differ. They differ only if it restores the value that the equal write has replaced.

A second attempt made just that a conflict: a step may not change a key from v to u if a run of the unchanged side's own commits has changed it from u to v. It also ended N17's case, and two labs that write one date no longer conflicted. But:

| | before | with the check |
|---|---|---|
| tree nodes that a lazy merge of many heads reads on days 0, 1 and 2 (`TestLazyMergeOfManyHeadsDownloadsLittle`) | 387, 905, 916 | 6,571, 11,115, 15,720 |
| conflicts in `TestLastWriteOfAChainOfRecurringValuesIsNeverLost` | 91 | 400 |
| the brute-force and version 2 models, and the bound on conflicts of the oracle with two values | pass | fail |

The prototype compared whole runs, and lookups of single keys would read fewer nodes. The growth is inherent, though. The equal write leaves no trace in the three trees, nor in the record of the merge that has joined it,
whose hash must not change. It can be in any commit that the deleting side lacks. So a lab that never pulls, and deletes one file, would make the analyst read every run of the fleet's history.

Two histories also have the same commits, and need different results. In the first, the second lab has produced the value itself, and the deletion should not remove it. In the second, that lab has imported a copy of the first lab's file,
which the first lab then withdraws. A commit records no origin of a value. The deletion is then right, and a conflict would change a right merge.

Neither change was kept. `TestKnownIssueDeletionAfterEqualWritesDependsOnTheMergeOrder` shows the bug.

## N18, fixed for merges

- **How it showed.** Under `log`, of two different moves only one side's order stayed. No record was lost.
- **Wrong argument.** It was listed as a limit, because bkv's own merges give two branches different orders with the same bytes. The values are the same, but the histories are not: a move on purpose is an ordinary commit.
- **Fix.** `refuseDroppedMoves` makes a conflict if the runs of two heads have moved records, and the result reverses such a move. It reads the history only if the result lacks some side's order, and the smaller side first.
  One head's move against an order from merges stays formatting, since a conflict there would stop labs that only append.
- **Cost.** Below the noise: 12 labs that append to a log of 5,000 lines and merge daily took 93 and 103 s of CPU for 12 days, against 96 to 100 s in three runs.
- **What remains.** `import`, `revert` and `cherry-pick` apply the rule without a history. `TestKnownIssueLogKeepsOneOfTwoMoves` shows that. It is a bug, and no limit, by the argument above: those commands could read the history too.
- **Test.** `TestTwoMovesInALogConflictUnlessMergesHaveMadeThem`.
- **A gap in that fix,** found by the test of 2c5cb288: it counted only the commits that exactly one head has, so a merge of three heads reversed a move that two of them shared.
  It now compares the two sides of each step. The same test has those cases.
