# FL1, SL3: the labs do not fill an empty server

**Found by** the independent check of 9dcd9345.

**How it showed.** With 3,000 watchers, an admitted server had 117 files and no branch after four minutes. One watcher needed 851 s for 600 pushes, with 4,108 checks of its own copies. A fill could also rewrite the same side files in every step.

**Cause.** A window had 16,000 moves of any size, and no move was appended before one step had passed them all. The planning used up the step's time, and the next holder of the lease planned again. `FindCopies` missed a side file behind a range file, and its rewrite counted as progress. The pacer took the ten round trips of a copy for congestion.

**Fix.** Windows follow the link, a stop appends what is complete, the planning has a time limit and stored progress, and the holder keeps its lease. [bounded-healing.md](../../bounded-healing.md) has the options and figures.

**Tests.** `TestShortStepsOfManyClientsFillAServerWhileEveryLabPushes`, `TestShortStepsCheckNoCopyOfAnEarlierStep`, `TestSideFileBehindARangeFileIsFound`, and the others of `catchup/window_test.go`.
