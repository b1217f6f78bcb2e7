# WM8: four kinds of formatting conflict

**Found by** the tester of the fifth merge fixes.

**How it showed.** They were the padding of an equal short row, a new delimiter under `rows = "position"`, a heading's comment, and a moved column with `#N/A`.

**Cause.** The fixes of WL11, MR6, WL7 and WL5 compared raw text.

**Fix.** Padding counts only if it reaches a later title. Rows are compared by value, and headings without comments. For `#N/A`, see WM5.

**Test.** `TestEditsThatResembleAmbiguousOnesMerge` fails without the fix.

**Cost.** A short aligned row still conflicts with a deletion or rename of the last column.
