# XU5: a `put` that drops an import's deletion is no conflict

**Found by** the tester of the last fixes.

**How it showed.** `export` then wrote the deleted line back. It was a regression of the fix of XT5.

**Cause.** The key had every line of the import.

**Fix.** That suffices only if the import has deleted no line.

**Test.** `TestPutThatDropsAnImportedDeletionConflicts` fails without the fix.

**Cost.** None.
