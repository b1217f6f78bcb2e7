# TW3: a lock file is deleted during a slow write (open)

**Found by** the third tester of files.

**How it showed.** (a) A pack's lock file was deleted while its owner stalled in a write. That write then overwrote another
process's commit. (b) All lock files were deleted during a slow commit, and another writer truncated its pack. Commands exited 0,
and `get` exited 8.

**Cause.** A writer checks its lock file and then writes, which is not atomic. The fix of TG11 relies on the manifest's lock,
whose file can be deleted too.

**Not fixed.** No fix was built. A lock on the pack's own descriptor should close both cases. It was only considered: locks are
mandatory on Windows and SMB, where it could block the pack's readers, and that could not be tested. Do not delete lock files; a
lock ends with its process.

**Test.** `TestKnownIssueLateWriteAfterThePackLockIsDeleted` and `TestKnownIssueAllLocksAreDeletedDuringACommit` are expected to
fail. The script fails.
