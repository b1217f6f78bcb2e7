# WL6: a version number hides mixed decimal separators

**Found by** the fourth tester of the clients.

**How it showed.** A spreadsheet converted a table to decimal commas and kept the firmware `2.1`. The other side's new column merged with decimal points.

**Cause.** New columns were checked only with the whole table, which counted as mixed.

**Fix.** Once a side has converted one column, each column of either side is checked.

**Test.** The case "decimal point beside a version" of `TestAmbiguousEditsOfATableConflict` fails without the fix.
