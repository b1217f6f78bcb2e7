# XT2: two appends to a log conflict under `union`

**Found by** the tester of the fixes of XN1 to XN3.

**How it showed.** Both sides appended a record, and the merge exited 4. The records had two title lines, or an array that starts with `nan`,
or were the first entries below `Operator: Ann`, with `: ` or `=` in each line.

**Cause.** The fixes of [XN1](bug-XN1-titles-turn-off-the-check-of-sections.md) and [XN2](bug-XN2-settings-read-as-a-log-or-an-array.md) narrowed three exemptions.
`findRecordTitles` takes one line as the title, `getArrayPattern` requires a number first, and `hasLogEntry` ignores a line with `: ` or `=`.

**Fix.** An array may start with `nan` or `inf` if its first number has a decimal point, which a heading such as `[inf 2]` lacks. That case of
`TestUnionMergesAppendsThatResembleFieldsOrHeadings` was an expected failure.

**Open** for the other two. The wider exemptions merged these texts, but gave the wrong values of XN1 and XN2, which are worse than a conflict. No other fix was tried.
Release 0.3 merges the third kind. `TestKnownIssueAppendedRecordsConflict` is the expected failure.

The fix of XT8 added a fourth kind: if titles look like fields, it takes a closing line such as `END` for the title.
