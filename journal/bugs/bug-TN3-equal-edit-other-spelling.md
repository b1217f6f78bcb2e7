# TN3: TM3 remains for a number in another spelling

**Found by** the second tester of the merge fixes.

**How it showed.** Under `compare = "numeric"`, a revert of `1.50` also undid another lab's `1.5`. So did one of a line that the lab also
removed in another section.

**Cause.** The check compared texts, and counted lines over the whole file.

**Fix.** It compares numbers by value under such a rule. The fix of TN1 counts lines by section.

**Test.** `TestRevertOfOneEqualNumberDoesNotUndoItsOtherSpelling` fails without the fix. The tester's script passes.

**Replaced.** The check no longer identifies edits as described here, but compares two merge orders ([TX1](bug-TX1-equal-edit-with-another-count.md)), and the test still applies.
