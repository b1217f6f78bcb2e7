# TF9: a slow export overwrites newer recorded versions

**Found by** the tester of the file fixes.

**How it showed.** An unchanged file then undid a revert.

**Cause.** The finishing export always won.

**Fix.** If another process has changed a file's entry meanwhile, the version is stored only if the file still has it.

**Test.** `TestSlowExportKeepsNewerRecordedVersion`. It uses the new recorder, so only the script shows the failure before. The script
passes.

**Cost.** Such files are hashed again.
