# TF4: export destroys the only copy of an edit

**Found by** the tester of the file fixes.

**How it showed.** After `reset`, or a `put` over an import, export replaced a file that no commit held.

**Cause.** A file that only equaled a staged value counted as exported, and any commit counted as holding the staged imports.

**Fix.** Such a file is not recorded. A commit holds an import only if it has the imported value; otherwise export keeps the file.

**Test.** `TestExportKeepsFileWhoseContentNoCommitHas` fails on the first fix. The script passes.

**Cost.** A commit looks up each imported key.
