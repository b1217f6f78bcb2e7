# UL2: a value lands in another column if header and rows differ in length

**Found by** the second tester of the clients.

**How it showed.** In a table of R's `write.table`, one side added a column and the other a row. The row's last value was in the new column.
0.3 does the same.

**Cause.** Titles were assigned to cells from the left, so a name meant another column once the header had changed.

**Fix.** A side that changes the header conflicts if a row is longer than the header, or if no row of aligned columns is as long.

**Test.** `TestChangedHeaderConflictsIfItsLengthDiffersFromTheRows` fails without the fix, and the script passes with it. The case "header
completed" of `TestMergeTableLayouts` still conflicts, and now expects this cause.

**Cost.** Such a change of the header also conflicts where the titles were aligned to the left.
