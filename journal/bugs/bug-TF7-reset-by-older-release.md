# TF7: a `reset` by 0.3 on a new record loses an edit

**Found by** the tester of the file fixes.

**How it showed.** The file was `stale`, and export replaced it.

**Cause.** "Nothing is staged" was taken as proof that the commit held the import.

**Fix.** The values are compared, as for TF4. If the key has the file's previous version, the import counts as discarded.

**Test.** A case of `TestExportKeepsFileWhoseContentNoCommitHas`, which fails on the first fix. The script passes.

**Cost.** None.
