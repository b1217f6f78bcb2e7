# WM9: the checks of WL4, WL10 and WL12 miss cases

**Found by** the tester of the fifth merge fixes.

**How it showed.** A moved row, or a new one under `key = 1`, landed below a new header. Edits of `2,5%` merged to `4,75%`. Dates were mixed if the first was cleared.

**Cause.** The checks saw only new rows, named keys, bare numbers, and a column's first edit.

**Fix.** They include moved rows, the title of a numbered key, percentages, and every edit.

A table without a header, or with a title such as `gain, dB`, may also be one column.

**Test.** `TestEditsThatChangeTheMeaningOfARowConflict` and `TestDecimalCommasOfOneColumnConflict` fail without the fix.

**The rest.** Below `gain,dB`, edits of `2,5` to `4,5` and `2,75` still merged to `4,75`, and so did those of `2,5 V` without a header. Two columns have the same
bytes, but a conflict is safe for both. These now conflict, also with a unit, a symbol or thousands separators.

**Cost.** Two columns of integers without a key need `delimiter` to merge edits of both cells of one row. Edits of different rows and appends merge as before.
The case "one row" of `TestMergeRowsWithoutUniqueKeys` was such a table, and now has a decimal point.
