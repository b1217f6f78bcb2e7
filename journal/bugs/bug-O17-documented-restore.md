# O17: the documented restore destroys earlier content

**Found by** the tester of the operator's tools.

**How it showed.** A repeated restore overwrote `.old/lengths`, and root moved files into a name that a lab can create as a link. `repair`
also rolled back the pushes that were saved during the backup.

**Cause.** The procedure used a fixed name, and nothing told clients that `packs/` may be newer than `lengths`.

**Fix.** It uses `mktemp -d`, copies only into an emptied directory, and creates `packs/restored`, which makes the next rollback or repair
retain the packs. It no longer advises deleting the old content early.

**Test.** `TestRepeatedDocumentedRestoreKeepsEachEarlierContent` runs the page's commands, and fails with those of 0.3. So does the restore
case of `TestRollbacksKeepThePushesWhoseEntriesAreLost`.

**Cost.** One more request in each rollback that truncates.
