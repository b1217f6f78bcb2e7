# TV2: TM3 remains for a line that other records repeat

**Found by** the third tester of the merge fixes.

**How it showed.** Under `union`, the revert of one lab's `result: FAIL` also undid another lab's equal edit, in 5 of 24 orders.

**Cause.** The fix of TN1 ignored repeated lines.

**Fix.** A repeated line is identified by the previous unique line too. Only a change in the direction of its total count is an edit:
without that, the model of appending labs found a false conflict.

**Test.** `TestRevertOfOneEqualEditDoesNotUndoTheOtherInARepeatedLineOrAnArray` fails without the fix. The tester's script passes.

**Cost.** Two edits of one version that leave the line's count unchanged are still not checked.

**Replaced.** The check no longer identifies edits as described here, but compares two merge orders ([TX1](bug-TX1-equal-edit-with-another-count.md)), and the test still applies.
