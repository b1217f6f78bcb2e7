# WM9: the checks of WL4, WL10 and WL12 miss cases

**Found by** the tester of the fifth merge fixes.

**How it showed.** A moved row, or a new one under `key = 1`, landed below a new header. Edits of `2,5%` merged to `4,75%`. Dates were mixed if the first was cleared.

**Cause.** The checks saw only new rows, named keys, bare numbers, and a column's first edit.

**Fix.** They include moved rows, the title of a numbered key, percentages, and every edit.

**Test.** `TestEditsThatChangeTheMeaningOfARowConflict` fails without the fix.

**Cost.** With `header = false` or a comma in the title, one column of decimal commas still needs `delimiter`.

**Open.** `TestKnownIssueDecimalCommasWithoutAHeaderMergeAsTwoCells` shows what remains. The same bytes can be a correct merge of another format.
