# XN3: edits of a TOML subtable conflict, and so do appends to a dated log

**Found by** the tester of the seventh merge fixes.

**How it showed.** Edits of two settings of one `[sensor.cal]` conflicted. So did two entries `2026-01-03: ...`, and two sentences `pH = ...` below `## Notes`.

**Cause.** Since XM1, equal subtables were told apart by their first values, and not by their `[[sensor]]`. The fixes of XM4 and WM3 took dates and sentences for settings.

**Fix.** `[a.b]` is nested in `[[a]]`, and `### b` in `## a`. A date is no name, and below `## name` a value is one word.

**Test.** `TestUnionMergesEditsOfOneRepeatedSection` and `TestUnionMergesAppendsThatResembleFieldsOrHeadings` fail without the fix.

**Cost.** Two values of a setting whose name is a number of seven or more digits both stay ([WM3](bug-WM3-settings-read-as-log-entries.md)).
