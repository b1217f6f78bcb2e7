# WL1: after an export on a full repository disk, an import undoes a revert

**Found by** the fourth tester of the clients.

**How it showed.** The export replaced a file, warned and exited 0. After a revert of the key, `import` staged the exported value again.

**Cause.** The record kept the version from before the export, so the file looked edited.

**Fix.** An export that cannot update the record of its directory writes and deletes no further file, even with `--force`.

**Test.** `TestExportWithAFullRepositoryDiskChangesNoRecordedFile` fails without the fix, and the script passes with it.

**Cost.** Such an export exits 1. One to a directory without a record works as before.
