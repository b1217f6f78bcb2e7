# TV5: TN6 remains beside a footer or a row of units

**Found by** the third tester of the merge fixes.

**How it showed.** The edit of a deleted row landed in another row, with exit 0.

**Cause.** The check needed all keys to agree from the top, or all from the end.

**Fix.** It applies whenever the keys differ by one block, and checks the rows from each end up to that block.

**Test.** `TestRenumberingBesideAFooterOrARowOfUnitsConflicts` fails without the fix. The tester's script passes.

**Cost.** A side that deletes or inserts one block of rows in the middle is now aligned by content, twice.
