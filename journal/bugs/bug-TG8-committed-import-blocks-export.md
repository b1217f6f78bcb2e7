# TG8: committed import blocks export

**Found by** the second tester of the file fixes.

**How it showed.** A committed import counted as overwritten, so every export exited 1.

**Cause.** Another directory's import had merged it, or 0.3 had staged it without recording the merge's result.

**Fix.** A merge passes its result to the staged imports that it took as input. An import of 0.3 counts as committed unless the key has
its previous version.

**Test.** `TestImportThatAnotherMergedCountsAsCommitted` fails without the fix. The script passes.

**Cost.** None.
