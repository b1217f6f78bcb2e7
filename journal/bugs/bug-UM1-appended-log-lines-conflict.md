# UM1: appends to a log of one-line entries conflict

**Found by** the tester of the second merge fixes.

**How it showed.** One side appended an `INFO` line, and the other a `WARNING` line. 0.3 merges that. The fix of UL8 caused it.

**Cause.** Each `INFO` line was taken for the start of a record, and a rare `WARNING` line for its field.

**Fix.** Records are inferred only if most starts have a field, and most other lines are fields. Distinct lines with one marker, to which
the sides only add, are a list.

**Test.** `TestUnionMergesAppendsToALogOfOneLineEntries` fails without the fix. The script passes, and UL8's model still has no wrong merge
in 120,000.

As in 0.3, a log whose first line has a rare `LEVEL:` is read as sections, and such appends can conflict.
