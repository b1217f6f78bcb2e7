# WM4: the first entries of a log or list conflict as a repeated setting

**Found by** the tester of the fifth merge fixes.

**How it showed.** Two new lines with `Error:`, `Note:`, `D:\` or `doi:` conflicted.

**Cause.** Since WL9, any such line outside a section was a setting.

**Fix.** The base must have `name = value` or `name: word` there, and no other text. Levels count in any case, and lines nested in a log entry are not checked.

**Test.** `TestUnionMergesLogEntriesThatResembleSettingsOrHeadings` fails without the fix.

**Cost.** A base of only `name: several words` or `name:value` is a log. One of only `Instrument: X1` is still read as settings.
