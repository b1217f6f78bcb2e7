# TW1: a restored backup after a deletion on another branch

**Found by** the third tester of files.

**How it showed.** A directory was deleted and imported on a branch. On main, an older copy at its path was staged over a newer
value, with exit 0.

**Cause.** `undoImport` took the version from before the deletion as the base of a file that was created after it.

**Fix.** A file that exists after a recorded deletion gets no earlier version as its base. It is a conflict.

**Test.** `TestBackupRestoredAfterDeletionOnAnotherBranchConflicts` fails without the fix. The script passes.

**Cost.** A file that is deleted on one branch, and written anew on another, needs `--force` or `put`.
