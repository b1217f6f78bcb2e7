# XN3: edits of a TOML subtable conflict, and so do appends to a dated log

**Found by** the tester of the seventh merge fixes.

**How it showed.** Edits of two settings of one `[sensor.cal]` conflicted. So did two entries `2026-01-03: ...`, and two sentences `pH = ...` below `## Notes`.

**Cause.** Since XM1, equal subtables were told apart by their first values, and not by their `[[sensor]]`. The fixes of XM4 and WM3 took dates and sentences for settings.

**Fix.** `[a.b]` is nested in `[[a]]`, and `### b` in `## a`.

**Test.** `TestUnionMergesEditsOfOneRepeatedSection` fails without the fix.

**Open** for dates and sentences. Exemptions for long names that start with a digit, and for values of several words, kept two values of real settings
([XT1](bug-XT1-exemptions-keep-two-values.md)), and were undone. `TestKnownIssueLogEntriesThatResembleOneSettingConflict` is the expected failure.
