# TG9: directory replaced during export

**Found by** the second tester of the file fixes.

**How it showed.** A subdirectory that was replaced during an export got the exported versions.

**Cause.** Versions were stored with the ID that their directory had at the end of the command. The first import of a file did the same.

**Fix.** Both commands note each directory's ID before they access its files, and store that one, so the next command sees the replacement.
The export also compares the files of a directory whose recorded ID has changed.

**Test.** `TestDirectoryReplacedDuringExportGetsNoVersions` and `TestDirectoryReplacedAfterItsFileWasFirstReadGetsNoVersions` fail without the fix.
`TestDirectoryReplacedDuringItsFirstExportGetsNoVersions` was the expected failure; its helper now notes the ID, as an export does. The script passes.

**Cost.** Two system calls and one map entry for each directory.
