# MR2: two reverts of one change undo another lab's equal change

**Found by** the model of [TX1](bug-TX1-equal-edit-with-another-count.md), in which fields conflicted where the same keys merged.

**How it showed.** main merged lab a's change, and both then reverted it. Lab c made the same change independently. A merge of all three lost
it, with exit 0, if lab c came first. Release 0.3 does too.

**Cause.** The check of MG12 started from two steps with an equal change. Here no step shows lab a's change, but the last step's base has it.

**Fix.** Each step is checked against the first head, and against each step whose change is not in the result. If it replaces that head's value,
and none of their bases has the value, the key conflicts. Under a rule, the first head gets the check of TX1 too.

**Test.** `TestTwoRevertsOfOneEqualChangeDoNotUndoTheOther` fails without the fix. `TestFieldsOfAValueMergeLikeSeparateKeys` now finds the lost
edits from the history alone, and passes 3,000 histories. The model of `TestMergeMatchesBruteForce` has the new conflict.

**Cost.** One search for bases for each such pair, and one tree merge if they are not the step's own.

**Are the conflicts necessary?** In 5,000 generated criss-cross histories, 68 of 64,458 merges that 0.3 completes now conflict. For 67 of those,
some order of merging the heads one at a time conflicts or gives another tree.

**Limit.** Merging lab c with main, and the result with lab a, also loses the change, as in git. A merge of two heads has no order to compare.
