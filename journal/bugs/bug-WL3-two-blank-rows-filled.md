# WL3: equal values in two blank rows merge as one

**Found by** the fourth tester of the clients.

**How it showed.** Under `rows = "position"`, the sides filled different blank rows with equal values. The result had only one of them.

**Cause.** Blank rows are no rows, so both edits were one insertion at one position.

**Fix.** A new row without a unique key conflicts if the sides have it after different numbers of blank rows.

**Test.** The case "two blank rows filled" of `TestAmbiguousEditsOfATableConflict` fails without the fix.
