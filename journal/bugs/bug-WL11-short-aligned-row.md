# WL11: a value of a short aligned row changes its column

**Found by** the fourth tester of the clients.

**How it showed.** A new row without a middle cell kept the value of a deleted column. Equal values in different empty cells merged as one.

**Cause.** The cells of aligned columns are counted, so a gap is taken for missing cells at the end.

**Fix.** A new or extended short row conflicts if the other side deleted or moved columns, or filled the same cell equally with other padding.

**Test.** The case "short row and a deleted column" of `TestAmbiguousEditsOfATableConflict` fails without the fix.
