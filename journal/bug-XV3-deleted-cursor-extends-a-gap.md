# XV3: deleting `buckets/` extends the gap of a restore (open)

**Found by** the tester of the fixes of restores.

**How it shows.** `buckets/` is deleted after a restore that no `repair` has followed. The dates since that restore exit 2.

**Cause.** Only a derived cursor says that the restore was recorded. It is a regression of the fix of XO3.

**Why it is open.** No fix has been tried. Readers could ignore a repeated time. The fix of XO3 stays, as a wrong date is worse than a refusal.

**Test.** `TestKnownIssueDeletionOfDerivedFilesExtendsTheGapOfARestore` is the expected failure.
