# TM3: MG12 inside a value: a lab's cell, field or line is dropped

**Found by** the tester of the merge fixes.

**How it showed.** main had reverted lab a's cell, and lab c set it independently. One merge of both dropped c's cell in 6 of 24 orders.

**Cause.** The fix of MG12 compared whole values.

**Fix.** `refuseReplacedEdits` makes the same check for each cell, field and line. The whole value then conflicts.

**Test.** `TestRevertOfOneEqualEditDoesNotUndoTheOther` fails without the fix. The tester's script passes.

**Cost.** If the steps' bases differ in a value, it is compared once for each step. Rows without a unique key are located by number, so a
shifted one can escape the check.

**Replaced.** The check no longer identifies edits as described here, but compares two merge orders ([TX1](bug-TX1-equal-edit-with-another-count.md)), and the test still applies.
