# N17, N18: results that depend on the order of merges (open)

- **Found by** the review of the fault tests, and listed by the independent check of 9dcd9345.
- **N17.** Two heads write one value, and a third deletes it after merging only the first. If the equal writes were merged before, the deletion wins without a conflict.
  The merge would have to read the own commits of a step with one base, for every key that it replaces. A conflict there would also hit labs that write the same date
  each day. No fix was built. `TestKnownIssueDeletionAfterEqualWritesDependsOnTheMergeOrder` shows it.
- **N18.** Under `log`, of two different moves only one side's order stays. No record is lost. bkv's own merges give two branches different orders, with the same bytes as two moves,
  so a conflict would stop labs that only append, and another order would change the hashes of right merges. No fix was built. `TestKnownIssueLogKeepsOneOfTwoMoves` shows it.
