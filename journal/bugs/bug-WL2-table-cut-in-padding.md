# WL2: a table that is cut before a row's first value loses the later rows

**Found by** the fourth tester of the clients.

**How it showed.** A side ended within the padding or the empty first cell of a row. That merged as a deletion of all later rows.

**Cause.** The fragment read as a blank row, and a table with blank rows at its end was not checked.

**Fix.** A side counts as truncated if it lacks the base's last rows, and its unterminated blank end is the start of one of them.

**Test.** The case "cut in the padding" of `TestAmbiguousEditsOfATableConflict` fails without the fix.
