# WL5: a comment becomes a row when the other side moves columns

**Found by** the fourth tester of the clients.

**How it showed.** One side added `#3,9.9`, and the other a first column. The result had `,#3,9.9`.

**Cause.** A comment below the header is a row, whose cells move with their columns.

**Fix.** A line that is a comment on each side that has it conflicts if its merge is none.

**Test.** The case "comment" of `TestAmbiguousEditsOfATableConflict` fails without the fix.

**Cost.** So does a new row whose key starts with `#`, `!` or `%`.
