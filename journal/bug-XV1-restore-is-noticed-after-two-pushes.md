# XV1: a restore that is noticed after two pushes leaves no gap (open)

**Found by** the tester of the fixes of restores.

**How it shows.** Every server is restored, and a lab notices that only after two new pushes to another branch. After `repair`, the date of a lost push of that branch gives an earlier head.

**Cause.** `RecordRestore` omits a stale server, and the repair then deletes the marker. It is a rest of XO3.

**Why it is open.** No fix has been tried. The time of the restore could be recorded on a stale server too.

**Test.** `TestKnownIssueRestoreThatIsNoticedAfterTwoPushesLeavesNoGap` is the expected failure.
