# YF5: `log --until` omits a merge between two commits of a clock that is ahead

**Found by** the tester of the last fixes of clients.

**How it showed.** A later commit and the current time contradicted that clock. The fix of YL3 was incomplete.

**Cause.** Only the time of a merge's nearest dated descendants counted.

**Fix.** That of every descendant counts.

**Test.** `TestWrongClockHidesNoMergeFromALogFilter` fails without the fix.

**Cost.** `--until` lists every merge behind a commit that is dated before them all.
