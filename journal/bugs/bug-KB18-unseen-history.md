# KB18: an import undoes a change that its clone never saw with the directory

**Found by** the developers of release 0.3, as a known fault. Its other cases are fixed with [KB2](bug-KB2-copied-directory.md), UL4 and UL5.

**How it shows.** (a) A second clone imports an edit, which is then reverted. The first clone stages it again. A rollback of a snapshot of the
clone has the same effect. (b) A new clone imports a directory with a file whose key was deleted earlier, and adds it.

**Cause.** Versions are recorded in the clone, and `import` writes nothing to the directory.

**Fix of (b).** The record stores when it was created. The key of an unrecorded file that is older, and of every new file at the first import, is looked up in each
commit of the branch. If one has it, or the history cannot be read, the file is a conflict. A lab's later files are younger, and cost one `statx` each.

**Test.** `TestKeyThatWasDeletedBeforeTheFirstImportStaysDeleted` was the expected failure. `TestNewFileMayReuseADeletedKey` and
`TestLazyCloneSearchesTheHistoryOnceItIsOnline` cover the limits.

**Cost.** A first import of 1,000 files takes 1.7 s instead of 0.06 s on a branch of 100,000 commits. A lazy clone downloads one path for each commit. Offline, or beyond 10,000 commits, it refuses those files unless they are forced.

**Not fixed: (a).** Two histories leave the same clone and the same file until the next pull: in one nobody has imported the edit, which must be staged.
Only a record in the directory could distinguish them, and instruments' directories are often read-only.
`TestKnownIssueImportOfAnotherCloneIsUnseen` is expected to fail.

**Fix of (a) after a pull.** An edited file is a conflict if a descendant of the commit of its recorded version has exactly its value.
`TestImportAfterAPullRepeatsNoRevertedImportOfAnotherClone` fails without that, and `TestFileMayReturnToAValueFromBeforeItsRecordedVersion` shows that a file can still alternate.
The search covers the newest 1,000 commits, and a lazy clone downloads nothing for it, so that daily imports work offline. It misses a deletion, a file that was edited further, and one whose version was exported (YF1).

**Ended after 0.4.** A marker in each directory, which every recorded change replaces (`journal/directory-markers.md`). `TestImportOfAnotherCloneMakesEachDifferenceAConflict`, `TestCloneThatIsRolledBackInPlaceUndoesNoRevert`. A read-only directory conflicts unless it is declared with `--exclusive`.
