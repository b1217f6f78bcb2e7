# TH3: after the write lock's file is deleted, an import undoes a concurrent commit

**Found by** a later tester of histories.

**How it showed.** Another writer committed a key while an import held the deleted lock. The import then staged that key's deletion, with exit 0.

**Cause.** `writeHead` relied on the lock alone, unless it moved the branch.

**Fix.** The manifest edit is conditional on the branch, its commit and the staged tree that the command has read. So is an edit of the file versions.

**Test.** `TestBatchWhoseLockWasDeletedUndoesNoChange` fails without the fix. The script passes.

**Cost.** None. The manifest's own lock, which is held only during one commit, has no such check.
