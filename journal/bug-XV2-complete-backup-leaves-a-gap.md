# XV2: a complete backup of one server leaves a gap (open)

**Found by** the tester of the fixes of restores.

**How it shows.** One server is restored from a complete backup, and the other is replaced later. The dates from each branch's last push to that restore exit 2.

**Cause.** The gap is recorded although the other server is intact. It is a regression of the fix of XO3.

**Why it is open.** No fix has been tried. That of XO3 stays, as a wrong date is worse than a refusal.

**Test.** `TestKnownIssueCompleteBackupOfOneServerLeavesAGap` is the expected failure.
