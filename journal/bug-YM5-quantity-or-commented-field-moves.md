# YM5: `union` moves `20 kHz: 0.7`, or a commented field, into a new record

**Found by** the tester of the last merge fixes.

**How it showed.** Such a field landed in the other side's record. Two values of `4-20 mA` also stayed.

**Cause.** A line that starts with a digit counted as an entry of a log, and a comment as a title.

**Fix.** A quantity can name a field. A comment is skipped unless the other insertion has one. `10 kHz=0.7` stays open under WM3, so the tester's script still fails in that case.

**Test.** `TestUnionKeepsAnAppendedFieldInItsRecord` and `TestUnionRefusesTwoValuesOfASettingWithAnyName` fail without the fix.

**Cost.** None measured.
