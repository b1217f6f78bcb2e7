# XN6: a file that the first use of a sibling directory skips restores its key

**Found by** the tester of the fixes of merges and clients.

**How it shows.** As in [XL1](bug-XL1-sibling-directory-restores-a-deleted-key.md), but an export, or an import with `--min-age` or `--exclude`, comes first.

**Cause.** That command records other files, so the directory is no longer new, and the shared record is older than the file.

**Fix.** The record stores the time of each directory's first use, and the history is searched for every new file that is older.
That replaces the rule of XL1.

**Test.** `TestFileThatTheFirstUseOfASiblingSkipsRestoresNoDeletedKey` and `TestFirstImportOfAParentDirectoryRestoresNoDeletedKey` fail without the fix, and the script passes with it.

**Cost.** One entry for each directory. The first import of a parent of used directories searches too.
