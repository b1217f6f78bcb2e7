# UL7: converted line endings conflict, or join two rows

**Found by** the second tester of the clients.

**How it showed.** A side with CR CR LF conflicted with a deleted row, and an appended row followed a lone CR. CRLF inside a quoted cell
counted as an edit.

**Cause.** CR CR LF was read as CR and a blank row. Cells were compared with their line endings.

**Fix.** A side that converts its lines to CR CR LF merges as a change of the line ending. Cells are compared with CRLF as LF. A base with
CR CR LF keeps its blank rows, since earlier releases merged that consistently.

**Test.** `TestConvertedLineEndingsAreAdopted` fails without the fix, and the script passes with it.
