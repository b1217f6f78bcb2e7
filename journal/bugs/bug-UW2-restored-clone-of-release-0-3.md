# UW2: a restored backup of a clone of 0.3 undoes a revert

**Found by** the tester of the second fixes of files.

**How it showed.** As in UL4, but the backup was taken before the upgrade.

**Cause.** The record of 0.3 has no ID of its store, so the first one was trusted.

**Fix.** Such a store counts as a copy if a file that is never written was modified before it was created. `cp -a`, `rsync -a` and `tar`
leave that trace.

**Test.** `TestRestoredBackupOfRelease03UndoesNoRevert` fails without the fix, and the script passes with it.

**Second fix.** A copy that does not keep the times, such as that of `cp -r`, leaves no such trace. A record of 0.3 is now trusted only with evidence that
it was written in this store: its commit is younger than the store, or another file was born between two lock files that a copy creates
consecutively. `TestBackupOfRelease03WithoutItsTimesUndoesNoRevert` was the expected failure, and `TestOriginalCloneOfRelease03KeepsItsVersions` covers both kinds of evidence.

**Its cost.** An original clone without either, such as one that has only exported older commits and whose lock files were deleted, counts as a copy.
A file system without birth times shows no copy, for any release.
