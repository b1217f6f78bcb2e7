# TN6: a renumbering of descending rows misplaces an edit

**Found by** the second tester of the merge fixes.

**How it showed.** In a table numbered from 5 to 1, an edit of a deleted row landed in another, although a shorter history explains the
table.

**Cause.** `checkRenumberedRows` applied only if the keys agreed from the top.

**Fix.** It also applies if they agree from the end.

**Test.** `TestRenumberingOfDescendingRowsConflicts` fails without the fix. The tester's script passes.
