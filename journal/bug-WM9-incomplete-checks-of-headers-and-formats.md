# WM9: the checks of WL4, WL10 and WL12 miss cases

**Found by** the tester of the fifth merge fixes.

**How it showed.** A moved row, or a new one under `key = 1`, landed below a new header. Edits of `2,5%` merged to `4,75%`. Dates were mixed if the first was cleared.

**Cause.** The checks saw only new rows, named keys, bare numbers, and a column's first edit.

**Fix.** They include moved rows, the title of a numbered key, percentages, and every edit.

A table without a header, or with a title such as `gain, dB`, may also be one column.

**Test.** `TestEditsThatChangeTheMeaningOfARowConflict` and `TestDecimalCommasOfOneColumnConflict` fail without the fix.

**Cost.** Two columns of integers without a key need `delimiter` in those cases, to merge two edits of one row.

**Open, as no rule is right in both cases.** Below `gain,dB`, the sides change `2,5` to `4,5` and to `2,75`. With two columns, the right result is `4,75`. With one,
the same bytes must conflict. Only the rule's `delimiter` can tell. `TestKnownIssueDecimalCommasBelowTwoTitlesMergeAsTwoCells` is the expected failure.

**Review.** The bytes are equal, and the manual promises a merge of edits to different cells. But a conflict is safe in both histories, and tables without
a header already get one. So this is a choice for keyless tables of two integer columns, which would otherwise need `delimiter`.
