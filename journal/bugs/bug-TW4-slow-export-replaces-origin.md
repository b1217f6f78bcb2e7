# TW4: a slow export replaces the origin of a concurrent import

**Found by** the third tester of files.

**How it showed.** A later import dropped a row, or a later export replaced the only copy of an edit.

**Cause.** The fix of TG6 set the origin of each file that the export had found equal, even if its version was rejected as
outdated.

**Fix.** `RecordFound` skips each key whose recorded version is another.

**Test.** `TestSlowExportKeepsOriginOfConcurrentImport` fails without the fix. The script passes.

**Cost.** One lookup for each file that an export finds equal and records.
