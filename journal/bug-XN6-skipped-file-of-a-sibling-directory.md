# XN6: a file that the first use of a sibling directory skips restores its key (open)

**Found by** the tester of the fixes of merges and clients.

**How it shows.** As in [XL1](bug-XL1-sibling-directory-restores-a-deleted-key.md), but an export, or an import with `--min-age` or `--exclude`, comes first.

**Cause.** That command records other files, so the directory is no longer new, and the shared record is older than the file.

**Why it is open.** A fix needs a start time for each directory in the record, which was not built. Advancing the shared time instead would make an offline lazy clone refuse new files in all its other directories.

**Test.** `TestKnownIssueFileThatTheFirstImportOfASiblingSkipsRestoresItsKey` is the expected failure.
