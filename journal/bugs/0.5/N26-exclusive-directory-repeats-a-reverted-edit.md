# N26: an import of an `--exclusive` directory can repeat a reverted edit

- **Found by** an earlier round, and listed by the independent check of 9dcd9345 without a test.
- **Open.** Before a pull, the clone's record, file and key are the same whether or not another clone has imported the edit, and a directory without a marker stores nothing else. After a pull, a search of the history could
  refuse some cases. It would make each edit of a read-only directory need the network, and refuse a file that returns to an earlier value. No fix was made.
- **The argument, checked again.** It holds. In the test, the first clone has not fetched, and the second writes nothing that a read-only directory would keep. So the import has the same inputs as for a new edit, which it must stage offline.
  The later merge sees one side that wrote a value and withdrew it, and another that wrote it too. The manual promises that write there, and refusing it is the conflict that failed for [N17](N17-N18-order-of-merges.md), with the sides exchanged. This was reasoned, and not built.
- **Test.** `TestKnownIssueSecondCloneOfAnExclusiveDirectoryIsNoticed`, which is expected to fail.
