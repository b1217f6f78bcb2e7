# KB18: an import undoes a change that its clone never saw with the directory (two cases open)

**Found by** the developers of release 0.3, as a known fault. Its other cases are fixed with [KB2](bug-KB2-copied-directory.md), UL4 and UL5.

**How it shows.** (a) A second clone imports an edit, which is then reverted. The first clone stages it again. A rollback of a snapshot of the
clone has the same effect. (b) A new clone imports a directory with a file whose key was deleted earlier, and adds it.

**Cause.** Versions are recorded in the clone, and `import` writes nothing to the directory.

**Not fixed.** (a) Two histories leave the same clone and the same file until the next pull: in one nobody has imported the edit, which must be staged.
Only a record in the directory could distinguish them, and instruments' directories are often read-only. (b) Two histories leave the same clone and file: the file
predates the deletion, or a user has put it back on purpose. A conflict would be safe in both, so this case is costly, not impossible. It needs every new file's key looked up
in every commit. A lazy clone would download its whole history and a path of each commit, and could not import offline. That was not built.

**Test.** `TestKnownIssueImportOfAnotherCloneIsUnseen` and `TestKnownIssueKeyThatWasDeletedBeforeTheFirstImportReturns` are expected to fail.
