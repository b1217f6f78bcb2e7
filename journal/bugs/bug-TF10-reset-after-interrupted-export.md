# TF10: after an interrupted export, `reset` does not discard an import

**Found by** the tester of the file fixes.

**How it showed.** Export then destroyed the only copy; 4 of 698 rows were lost under load.

**Cause.** The export announced its whole snapshot, so recovery adopted files that it never wrote.

**Fix.** It records each batch just before its renames.

**Test.** `TestResetAfterInterruptedExportDiscardsImport` fails on the first fix. The script passes. One run of the tester's load, with
kills and resets, lost none of 598 rows. `TestInterruptedExportLeavesEachVersionKnown` imitated an unrecorded rename, so it now records
the batch first.

**Cost.** One synced edit of the manifest for each batch of up to 8,192 files.
