# ME9, N39: daily merges read the whole history

- **Found by** the independent check of 9dcd9345.
- **How it showed.** With 6 labs, a merge read 31 values on day 4 and about 80 on day 10, if all labs wrote one date (ME9), or if two never pulled (N39).
- **Cause.** A replay fails on concurrent equal edits, so the fold recursed through every earlier level. And a replay reads every commit that some base lacks.
- **Fix.** A clone [caches the bases](../../cached-merge-bases.md), and folds them instead of replaying a long divergence. That ends ME9, and N39 for edits in place.
- **Tests.** `TestEqualDailyWritesDoNotMakeAMergeReadTheWholeHistory`, `TestLabThatNeverPullsDoesNotMakeAMergeReadTheWholeHistory`, `TestCacheAndWindowsChangeNoMerge`.
- **Open.** Beside labs that never pull, a log, a key without a rule and a conflict of the heads still read the whole history: `TestKnownIssueLogOfLabsThatNeverPullMakesAMergeReadTheWholeHistory`.
