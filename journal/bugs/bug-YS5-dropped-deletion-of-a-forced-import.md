# YS5: a `put` that drops the deletion of a forced or second import is no conflict

**Found by** the tester of the fixes of XU1 to XU9.

**How it showed.** A later export wrote the line back to the file.

**Cause.** The deleted lines are found by comparison with the version before the staged imports. That is unknown for a forced import, and lacks a line that only the first import has added.

**Fix.** An unknown version is a conflict.

**Test.** `TestPutThatDropsTheDeletionOfAForcedImportConflicts` fails without the fix.

**Open.** The record keeps no version between two staged imports. The merge keeps the line that `put` has committed, so no edit is lost.
`TestKnownIssuePutThatDropsTheDeletionOfASecondImportMerges` is the expected failure.

**Ended after 0.4.** `put` refuses a key with a staged import. After any other overwrite, an edit conflicts. `TestPutCannotDropTheDeletionOfASecondImport`.
