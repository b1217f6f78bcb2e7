# UW2: a restored backup of a clone of 0.3 undoes a revert (one case open)

**Found by** the tester of the second fixes of files.

**How it showed.** As in UL4, but the backup was taken before the upgrade.

**Cause.** The record of 0.3 has no ID of its store, so the first one was trusted.

**Fix.** Such a store counts as a copy if a file that is never written was modified before it was created. `cp -a`, `rsync -a` and `tar`
leave that trace.

**Test.** `TestRestoredBackupOfRelease03UndoesNoRevert` fails without the fix, and the script passes with it.

**Still open.** A copy that does not keep the times, such as that of `cp -r`: `TestKnownIssueBackupOfRelease03WithoutItsTimesUndoesARevert`.
Treating every record of 0.3 as unknown would fix it, but each lab would then need `--force` once for its edited and growing files.
