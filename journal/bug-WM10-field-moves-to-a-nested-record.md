# WM10: `union` moves a field into the other side's new record

**Found by** the tester of the fifth merge fixes.

**How it showed.** One side added a field to a nested mapping, an item of a list or a `[[run]]` table. It landed in the record that the other side appended.

**Cause.** Sections had only unindented parents, and records were inferred only from several in the base.

**Fix.** `checkNesting` requires that the count of each line below a unique `name:`, `- item` or `[[name]]` follows from the three versions.

**Test.** `TestUnionKeepsANewFieldInItsNestedRecord` fails without the fix.

**Cost.** One more pass over a text with indented lines.

**Open.** A field can still move if a side also edited its record's first line, or if that line is prose such as `Run 1 started`, and the base has too few
records to infer them. Such a line is no parent, since the indentation of a log may be only alignment. `TestKnownIssueFieldMovesBelowANewLineOfProse` shows it.
