# TG9: directory replaced during export

**Found by** the second tester of the file fixes.

**How it showed.** A subdirectory that was replaced during an export got the exported versions.

**Cause.** The export assumed that it had created any new directory itself.

**Fix.** It compares the files of a directory whose ID has changed.

**Test.** `TestDirectoryReplacedDuringExportGetsNoVersions` fails without the fix. The script passes.

**Cost.** A replacement during the first export of a file is still not noticed, because no ID is recorded yet.
`TestKnownIssueDirectoryReplacedDuringItsFirstExport` is an expected failure for it. There was no time to try a fix.
