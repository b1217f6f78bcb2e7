# XM6: an incremental backup of a clone of 0.3 undoes a revert

**Found by** the tester of the latest fixes of merges and files.

**How it shows.** As in [WG3](bug-WG3-refreshed-backup-of-release-0-3.md), but `cp -ru` or `rsync -rc` has refreshed the backup, which was then renamed into place.

**Cause.** Those commands skip the lock file whose last write dates a copy.

**Why it is open.** `cp -ru` rewrites exactly the files that the clone has changed, so the backup can have the files, and the order of times, of an original that has stopped there.
Before a pull, only distrust of every record of 0.3 would refuse it, and then each lab with a growing log would need `--force` after the upgrade. A clone of 0.4 records its store's ID, and is not affected.

**Test.** `TestKnownIssueIncrementalBackupOfRelease03KeepsItsVersions` is the expected failure.

**Review.** Costly, not impossible: that distrust is safe in both histories, and costs one `--force`.

**Fix after a pull.** The history then shows that the file's value was reverted, and the search of [KB18](bug-KB18-unseen-history.md) finds it. The test now requires that, and expects the failure before the pull.

**Ended after 0.4.** No record of release 0.3 is trusted. `TestBackupOfRelease03UndoesNoRevert`.
