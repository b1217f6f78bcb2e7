# XS4: after an accepted loss and a replacement, `reflog` lists a move twice (open)

**Found by** the second tester of the fixes of remotes. It is a regression of the fix of GP10.

**How it shows.** `--accept-loss` creates a `recovered/` branch or empties a tag, and `repair` later fills a new disk. That move then has two lines. No value is wrong.

**Cause.** An accepted loss only matches another, and its copy has the author `bkv repair`.

**Fix.** None was tried, for lack of time.

**Test.** `TestKnownIssueReplacementRepeatsAnAcceptedLossInTheReflog` is the expected failure.
