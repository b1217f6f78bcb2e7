# TX1: TV2 remains if another edit changes the count of the line (open)

**Found by** the fourth tester of the merge fixes.

**How it showed.** Under `union`, the revert of one lab's edit also undid another lab's equal edit, in up to 5 of 14 merges.

**Cause.** A line has another location once a version repeats it, and two opposite edits count as a move.

**Fix.** None. Three identifications of a line by its text (TM3, TN1, TV2) each left a hole. The next attempt should compare the result with
that of merging the heads one at a time.

**Test.** `TestRevertOfOneEqualEditDoesNotUndoTheOtherIfTheLineCountChanges` is the expected failure.
