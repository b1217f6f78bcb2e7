# TF11: an import during an export forgets a file's version

**Found by** the tester of the file fixes.

**How it showed.** A mergeable log became a conflict for good.

**Cause.** The doubt about a file of an unfinished export was stored.

**Fix.** Edited files are no longer announced (TF10), and doubt lasts only until the export records its result.

**Test.** `TestFileEditedDuringExportConflictsUntilItEnds`. It uses the new recorder, so only the script shows the failure before. The
script passes.

**Cost.** A file that is edited after a killed export renamed it stays a conflict.
