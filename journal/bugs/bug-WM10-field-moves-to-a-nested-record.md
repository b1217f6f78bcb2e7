# WM10: `union` moves a field into the other side's new record

**Found by** the tester of the fifth merge fixes.

**How it showed.** One side added a field to a nested mapping, an item of a list or a `[[run]]` table. It landed in the record that the other side appended.

**Cause.** Sections had only unindented parents, and records were inferred only from several in the base.

**Fix.** `checkNesting` requires that the count of each line below its parent follows from the three versions. Any line is the parent of the more
indented ones below it; a first fix knew only `name:`, `- item` and `[[name]]` ([XM1](bug-XM1-field-moves-between-equal-items.md),
[XM2](bug-XM2-unrecognized-parents.md)). Unindented records are also inferred from a side, if their starts differ in form from all fields.

**Test.** `TestUnionKeepsANewFieldInItsNestedRecord`, `TestUnionMovesNoFieldIntoANewRecord` and `TestUnionMovesNoFieldOfAnEditedRecord` fail without the fix.

**Cost.** More passes over a text with indented lines. A side that edits both a parent and a line in it conflicts with any other edit in that parent.
Appends to generated logs of up to four lines, of five mixed kinds, conflict in 46 of 1,000 merges, against 32.

**What failed.** A check that followed each inserted line to its parent by index, and took any repeating kind of line for a start, needed no
pattern. It trusted the diff, so it missed edits between equal headings, and it made up to 29% of appends to such logs conflict.

**Open. No rule can fix this case.** The base is `Loaded sample 1`, `Measured gain 4`. One side appends `Loaded sample 2`, `Measured gain 5`, and the other
`Measured offset 7`. As a log of single lines, that must merge. If each `Loaded` starts a record, the same bytes must conflict. Padded rows of
numbers between lines of prose have the same two readings. `TestKnownIssueFieldThatResemblesItsStartMoves` is the expected failure.

**Review.** The argument holds for that example, since the manual promises that a log keeps both appends. It does not show that every record which the check
misses is ambiguous: [XN1](bug-XN1-titles-turn-off-the-check-of-sections.md) was found later, and had a fix.

**Against a structural merge.** Of 28,000 generated merges with random edits in 14 formats, 18 put a field or an edit in another record. In the nine that were read, the base had one record,
and a side deleted a field of it and appended a record with an equal line, which also reads as an insertion above that field. No fix was tried for that.
`TestKnownIssueEditOfTheOnlyRecordMovesToAnEqualField` is the expected failure.
