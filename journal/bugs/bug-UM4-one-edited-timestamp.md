# UM4: one edited timestamp conflicts

**Found by** the tester of the second merge fixes.

**How it showed.** One side gave one cell another offset or dropped its fraction of a second, and the other edited another row. That conflicted.

**Cause.** The check for a column that a spreadsheet has reformatted counted a single cell, and took the sign of an offset for a format.

**Fix.** At least two cells and a quarter of those in the old format, or all of them, must have lost it. The sign is no part of a format.

**Test.** `TestOneTimestampInAnotherFormatIsAnEdit` fails without the fix. The tester's script was not rerun, since it no longer exists.
