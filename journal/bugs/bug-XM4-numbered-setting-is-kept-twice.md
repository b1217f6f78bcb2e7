# XM4: `union` keeps two values of a setting whose name is a number

**Found by** the tester of the sixth merge fixes.

**How it showed.** Under `[gains]`, one side added `3=0.7` and the other `3=0.9`. Both stayed.

**Cause.** A name had to start with a letter.

**Fix.** The second reading of [WM3](bug-WM3-settings-read-as-log-entries.md).

**Test.** `TestUnionRefusesTwoValuesOfASettingWithAnyName` fails without the fix.

**Cost.** In a log of only `DATE: word` with no repeated date, two entries for one new date conflict ([XN3](bug-XN3-subtables-and-dates-conflict.md)).
