# XT8: `union` moves a field into a new record with an underlined title, a closing line or subheadings

**Found by** the tester of the fixes of XN1 to XN3.

**How it showed.** One side appended a record, and the other `status: invalid` for the last old one. The field landed in the new record, with exit 0.
The titles were underlined with `=====`, or each record ended with `Run N finished`, or the only `## Run 1` had `###` subheadings. Release 0.3 does the same.

**Cause.** Not confirmed. `checkSections` identifies a section by the text of its heading or first field, and `### Result` and `operator: A` are equal in all records.
The cause for underlined titles is unknown.

**Open.** The fix of [XN1](bug-XN1-titles-turn-off-the-check-of-sections.md) does not cover these texts. No other fix was tried, and none is shown to be impossible.
`TestKnownIssueFieldMovesIntoANewRecordWithUnrecognizedTitles` is the expected failure.
