# XT1: `union` keeps two values of a setting with a serial number, a unit or a repeated subtable

**Found by** the tester of the fixes of XN1 to XN3.

**How it showed.** Both sides added one setting, and both values stayed. Its name was `1002347` or `4-20mA`, or it was `offset = 0.1 mV` below `## name`,
or it was in the `[sensor.cal]` of one of several `[[sensor]]`.

**Cause.** The fix of [XN3](bug-XN3-subtables-and-dates-conflict.md) took the first for a date, and the second for a sentence. The subtables counted as one repeated section,
which turned the check of settings off. Only the false conflict of XN3 had hidden that.

**Fix.** Both exemptions are removed. A subtable is repeated only within one element of its array.

**Test.** `TestUnionRefusesTwoValuesOfASettingWithAnyName` fails without the fix.

**Cost.** The dates and sentences of XN3 conflict again.
