# UL4: after a clone is restored, an unchanged file undoes a revert

**Found by** the tester of a lab's daily use.

**How it showed.** A lab imported an edit, and an analyst reverted it. The clone was restored from an earlier backup, and the next import
staged the edit again, with exit 0.

**Cause.** The record went back with the clone, so the file looked edited since its recorded version.

**Fix.** The record stores the birth time and inode of `.bkv/packs`. In a store with others, every version is unknown. A search of the history for
the file's value was rejected: an import that precedes the next pull has no such history yet.

**Test.** `TestImportIntoARestoredCloneUndoesNoRevert` fails without the fix, and imports before and after the pull. The script passes.

**Cost.** After a restore, or a move to another disk, each file that differs from its key is a conflict until it is settled or forced.
A rollback that keeps the inodes, such as that of a snapshot, is not noticed; see [KB18](bug-KB18-unseen-history.md).
