# YO10: an unsaved commit that is dated in the future passes the monitoring check

**Found by** the tester of the operator's tools, by reading.

**How it showed.** After a clock was set back, its age stayed 0 until the clock had reached that date.

**Cause.** A negative age was reported as 0.

**Fix.** Beyond 10 minutes, the time counts as unknown.

**Test.** `TestUnsavedCommitFromTheFutureHasAnUnknownAge` fails without the fix.
