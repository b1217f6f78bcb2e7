# XT5: a `put` that keeps every imported line stops the imports of a log

**Found by** the second tester of the fixes of clients.

**How it showed.** Each later import exited 9. It was a regression of the fix of XL12.

**Cause.** Merging the import again conflicts if the `put` has inserted a line beside it.

**Fix.** A key that has every line of that version, in order, contains it too.

**Test.** `TestLogGrowsAfterAPutHasKeptEveryImportedLine` fails without the fix.

**Open.** If a later commit has also changed one of those lines before the next import, the file still conflicts. `TestKnownIssueCorrectionAfterAnEditedImportConflicts` is the expected failure.

**Ended after 0.4.** `put` refuses a key with a staged import, so the import gets its own commit. `TestEditMergesAfterCorrectionsOfAnImport`.
