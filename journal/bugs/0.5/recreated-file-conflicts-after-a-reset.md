# The file of a recreated directory conflicted after `reset --hard`

- **Found by** a review of the rule for recreated directories.
- **Cause.** After a reset, a file's base is its recorded version before the dropped import. That was unknown, and the import had removed the entry of `Former`.
- **Fix.** An import that accepts such a file records the value that it replaces as the previous version.
- **Rejected.** Keeping `Former`, which could later override somebody's revert. Inferring the case from the dropped commit, which a dropped `put` of a conflicting file resembles.
- **Tests.** `TestFileOfARecreatedDirectoryIsImportedAgainAfterAReset`, `TestFileOfARecreatedDirectoryConflictsWithAChangeAfterAReset`.
