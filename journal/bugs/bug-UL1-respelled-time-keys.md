# UL1: time keys that a spreadsheet has rewritten merge silently

**Found by** the second tester of the clients.

**How it showed.** Excel drops the seconds, and pandas replaces the `T` before an offset. The merge mixed two formats in the key column, and
had a sample that both sides added twice. 0.3 does the same.

**Cause.** Formats were compared only within a row. A key without its seconds matched no row of the base.

**Fix.** `checkTimestampFormats` compares whole columns: a side that replaces one format of dates or times by a new one conflicts with a
side that writes the old one.

**Test.** `TestRespelledTimestampsConflictWithNewOnesInTheOldFormat` fails without the fix, and the script passes with it.
