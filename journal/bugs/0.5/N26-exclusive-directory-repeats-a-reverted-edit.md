# N26: an import of an `--exclusive` directory can repeat a reverted edit

- **Found by** an earlier round, and listed by the independent check of 9dcd9345 without a test.
- **Open.** Before a pull, the clone's record, file and key are the same whether or not another clone has imported the edit, and a directory without a marker stores nothing else. After a pull, a search of the history could
  refuse some cases. It would make each edit of a read-only directory need the network, and refuse a file that returns to an earlier value. No fix was made.
- **Test.** `TestKnownIssueSecondCloneOfAnExclusiveDirectoryIsNoticed`, which is expected to fail.
