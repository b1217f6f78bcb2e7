# GU1, SL4, FL7, N41, GU6(b): one lab's push decided the memory of every other machine's maintenance

- **Found by** the independent check of 9dcd9345.
- **How it showed.** Another lab's watcher took 122 to 400 MiB against its 64, after a push of 50,000 commits, of 240,000 keys, or of long messages. `maintain` took 2 GB for 480,000 commits,
  and left 102,000 commits in 20 pushes unindexed. A lazy merge of 400 messages of 1 MiB exceeded 1 GiB.
- **Cause.** A segment was bounded by pushes, and kept each message. A commit's keys and entries were bounded only by its tree nodes. The downloads, the tables and the pack indexes had the limits
  of a foreground command. A watcher without jobs had no memory limit.
- **Fix.** Each of those has a bound in commits or bytes, and what exceeds it is in a temporary file: [index-memory.md](../../index-memory.md).
- **Test.** `TestShortStepsIndexALongPushInBoundedSegments`, `TestBoundedSegmentsGiveTheAnswersOfAPlainWalk`, `TestMaintenanceIndexesFewPushesWithManyCommits`, `TestUnindexedCommitsKeepNoMessages`,
  `TestTermsOfDeepKeysAreNotHeldInMemory`, `TestOverlayHoldsNoEntryInMemoryForAnObjectInItsFile`.
