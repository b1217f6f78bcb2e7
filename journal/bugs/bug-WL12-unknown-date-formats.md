# WL12: dates in an unknown format merge with the old format

**Found by** the fourth tester of the clients.

**How it showed.** One side rewrote every date of a column as `05-Okt-27` or as a serial number, and the other added a date in the old format.

**Cause.** The check needed a recognized new format.

**Fix.** It also conflicts if a side has replaced all dates of a format, at least two, and has written other text with digits.

**Test.** The case "unknown date format" of `TestAmbiguousEditsOfATableConflict` fails without the fix.
