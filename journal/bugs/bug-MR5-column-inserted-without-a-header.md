# MR5: a new row lands in the wrong column of a table without a header

**Found by** a review of the rules, and shown on the real program.

**How it showed.** One side inserted a column and edited a value of a small table. The other side's new row had its value in the inserted column.

**Cause.** A shifted column was recognized only by mostly equal values.

**Fix.** A side that changed the number of columns, and most values of one, conflicts with edits in or after that column.

**Test.** The case "column inserted without a header" of `TestAmbiguousEditsOfATableConflict` fails without the fix.
