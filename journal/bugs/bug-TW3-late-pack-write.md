# TW3: a lock file is deleted during a slow write

**Found by** the third tester of files.

**How it showed.** (a) A pack's lock file was deleted while its owner stalled in a write. That write then overwrote another
process's commit. (b) All lock files were deleted during a slow commit, and another writer truncated its pack. Commands exited 0,
and `get` exited 8.

**Cause.** A writer checks its lock file and then writes, which is not atomic. The fix of TG11 relied on the manifest's lock,
whose file can be deleted too.

**Fix.** Each of the store's own locks also locks one byte of the directory `.bkv`, which cannot be deleted without the data. A lock on
the pack itself was rejected: it is mandatory on SMB, and the manifest, which is replaced by renaming, needs a lock too.

**Test.** `TestLateWriteAfterThePackLockIsDeleted` and `TestAllLocksAreDeletedDuringACommit` were the expected failures.
`TestConcurrentCommitsSurviveTheDeletionOfLockFilesAtEachOperation` fails without the fix. The script passes.

**Cost.** Five system calls for each lock. The kernel keeps a directory's locks on one host, and only Linux has this kind. So the
race remains on macOS, and between two hosts that share a clone. Neither could be tested.
