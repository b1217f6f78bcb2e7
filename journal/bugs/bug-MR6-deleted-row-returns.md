# MR6: a deleted row without a unique key returns

**Found by** a review of the rules, and shown on the real program.

**How it showed.** One side deleted a row, and the other moved and edited it. The result had the edited row.

**Cause.** That reads as the same deletion and an insertion.

**Fix.** A new row conflicts if it has a value that only the deleted row had, in the first column or among mostly equal cells.

**Test.** The case "deleted row moved and edited" of `TestAmbiguousEditsOfATableConflict` fails without the fix.
