# TW7: a killed export under another path

**Found by** the third tester of files.

**How it showed.** After a rename, a killed export, a revert and a rename back, `import` staged the reverted value.

**Cause.** The records of a directory's other paths were updated only when an export ended.

**Fix.** They forget a file's version before an export writes another.

**Test.** `TestKilledExportUnderAnotherPathIsNoEdit` fails without the fix. The script passes.

**Cost.** Each batch of an export scans the directory IDs of the other records; that was not measured. A file that the export then
skips is a conflict under the other path.
