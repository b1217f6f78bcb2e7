# LB6: a later export overwrites edited or unrecorded files

**Found by** the tester of one lab machine, and the tester of outside reports (OS2).

**How it showed.** An export with another prefix, or a repeated one, overwrote an edit.

**Cause.** A file without a recorded version counted as one of a first export.

**Fix.** Export replaces or deletes only a file that equals its recorded version, and whose import is committed. No message recommends
`export --force`, or deleting a file.

**Test.** `TestExportKeepsFilesWithoutRecordedVersion` and `TestExportKeepsFileWhoseImportIsOnlyStaged` fail on 0.3. Both scripts pass.
Tests that overwrote unrecorded files now import them first; file_selection.txtar passes `--force`.

**Cost.** Unrecorded files and symbolic links give exit 1. A merged file is updated only after the commit. An export that cannot record
versions needs `--force` to update its files.
