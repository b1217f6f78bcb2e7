# TG6: export finds file equal

**Found by** the second tester of the file fixes.

**How it showed.** A file that an export found equal lost rows in a merge on another branch.

**Cause.** It was recorded like a file that the export had written.

**Fix.** It gets the exported commit as an origin that allows only a conflict on a branch without it.

**Test.** `TestFileThatExportFoundEqualDropsNoRowOnAnotherBranch` fails without the fix. The script passes.

**Cost.** One lookup in the record for each unchanged file of an export.
