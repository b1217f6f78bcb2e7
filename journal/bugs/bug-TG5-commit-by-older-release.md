# TG5: commit by older release

**Found by** the second tester of the file fixes.

**How it showed.** An import that 0.3 had committed undid its revert.

**Cause.** A head with the file's previous version was taken for a discarded import.

**Fix.** That holds only if the head has not moved since the import. Otherwise the version is unknown.

**Test.** `TestRevertOfImportThatRelease03CommittedSurvives` fails without the fix. The script passes.

**Cost.** Such a file is a conflict.
