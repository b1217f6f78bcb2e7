# WM7: deleted rows count as rewritten dates

**Found by** the tester of the fifth merge fixes.

**How it showed.** A side that deleted two rows and added a time without a fraction conflicted with an append.

**Cause.** The fix of MR7 lowered the threshold to two lost cells in every column.

**Fix.** The threshold is a quarter again. Two suffice in a key column that also has two cells of the new format.

**Test.** `TestEditsThatResembleAmbiguousOnesMerge` fails without the fix.

**Cost.** In other columns, a few times of another precision are edits.
