# TN7: TM1 remains if the list has one item twice

**Found by** the second tester of the merge fixes.

**How it showed.** A line that both sides added to a sorted list was written twice.

**Cause.** The repeated item counted as a field, and every item has its shape.

**Fix.** A line without a label is no field if key lines have its shape.

**Test.** A case of `TestLineThatBothSidesAddedToAReorderedListIsWrittenOnce` fails without the fix. The tester's script passes.
