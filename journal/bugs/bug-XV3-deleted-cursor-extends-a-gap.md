# XV3: deleting `buckets/` extends the gap of a restore (open)

**Found by** the tester of the fixes of restores.

**How it shows.** `buckets/` is deleted after a restore that no `repair` has followed. The dates since that restore exit 2.

**Cause.** Only a derived cursor says that the restore was recorded. It is a regression of the fix of XO3.

**Why it is open.** Readers cannot ignore a repeated time. A backup omits `buckets/` and keeps the marker with its time, so its restore gives the same files as that deletion,
with pushes missing. `TestRestoreOfABackupThatHasTheMarkerOfAnEarlierRestoreIsAGap` guards that. If maintenance deleted the marker, a later `repair` would not
[admit the backup](bug-PR5-complete-backup-gets-no-admission.md). The fix of XO3 stays, as a wrong date is worse than a refusal.

**Test.** `TestKnownIssueDeletionOfDerivedFilesExtendsTheGapOfARestore` is the expected failure.
