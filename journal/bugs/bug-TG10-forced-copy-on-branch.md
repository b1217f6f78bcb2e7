# TG10: forced copy on branch

**Found by** the second tester of the file fixes.

**How it showed.** A forced import on a branch let a plain import restore a deleted key on main.

**Cause.** A file without a previous version counted as new there.

**Fix.** A forced import records an unknown previous version for each file that would have been a conflict.

**Test.** `TestForcedImportOnAnotherBranchRestoresNoDeletedKey` fails without the fix. The script passes.

**Cost.** None.
