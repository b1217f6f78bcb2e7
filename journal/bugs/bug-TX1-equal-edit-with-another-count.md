# TX1: TV2 remains if another edit changes the count of the line

**Found by** the fourth tester of the merge fixes.

**How it showed.** Under `union`, the revert of one lab's edit also undid another lab's equal edit, in up to 5 of 14 merges.

**Cause.** The check gave each edit a location. A line has another location once a version repeats it, and two opposite edits counted as a move.

**Fix.** The check identifies no edit. It merges an earlier head with the step's head directly, and by way of the step's base, with the
rule itself (`DependsOnMergeOrder`). Different content is a conflict. The cases of TM3, TN1, TN3, TV2, TV3 and TX5 are deleted, and their tests pass.

**Test.** `TestRevertOfOneEqualEditDoesNotUndoTheOtherIfTheLineCountChanges` was an expected failure. `TestFieldsOfAValueMergeLikeSeparateKeys`
stores the same fields as keys and in seven formats: in 3,000 histories no value lost an edit that the keys kept. The testers' scripts pass.

**Cost.** Three merges for each pair of a replacing head and an earlier one. A filter with one merge or diff for each head finds the replacing
heads. If one of the three merges conflicts under `union`, so does the key: 261 of those 21,000 values conflict without need.

**What failed.** One other order of all heads, such as the reverse, loses the same edit if two labs share each of the equal edits. Skipping the
check whenever the heads' line counts add up missed an insertion and a deletion that were each written once.
