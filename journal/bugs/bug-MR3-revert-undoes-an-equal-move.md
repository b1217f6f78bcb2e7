# MR3: the revert of one lab's move of a line undoes another lab's equal move

**Found by** a tester of the merge fixes, in a unit test.

**How it showed.** Under `union`, two labs moved one line equally, and main reverted one of them. A merge of all three lost the other's move.
So did one of any edit that left the counts of a text without sections unchanged.

**Cause.** The check of equal edits ignores the order of lines, because merges order the records of a log differently on each branch.

**Fix.** If a head has moved lines, the two merge orders of [TX1](bug-TX1-equal-edit-with-another-count.md) must also give one order of lines.
That applies only if a commit with one parent has deleted one of the moved lines, so an order that merges made is no edit.

**Test.** `TestRevertOfOneEqualMoveDoesNotUndoTheOther` fails without the fix. `TestFieldsOfAValueMergeLikeSeparateKeys` has a format without
sections, and compares its bytes. `TestDailyMergesOfAnAppendedLogDoNotConflict` guards the logs.

**Cost.** Daily merges of one log by five labs took 4.0 s instead of 2.8 s (one run, shared machine), with no further conflict.

**What failed.** Requiring a move on all three sides, or in one commit, missed a move that is a deletion and a later insertion. Checking only the
later head's moves missed a deletion that the earlier head's move hides.

If one lab also corrects an old record of such a log, the rule itself conflicts in 38 of 240 merges, and with the checks of TX1 and MR2 in 50.
