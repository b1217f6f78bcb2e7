# TV3: TM3 remains for a JSON array in another spelling

**Found by** the third tester of the merge fixes.

**How it showed.** Under `compare = "numeric"`, the revert of `[3.0, 2]` also undid another lab's `[3, 2]`, in 8 of 24 orders.

**Cause.** The check normalised only a field that is one number.

**Fix.** It compares the canonical text of a JSON value, as the merge does.

**Test.** `TestRevertOfOneEqualEditDoesNotUndoTheOtherInARepeatedLineOrAnArray` fails without the fix. The tester's script passes.

**Replaced.** The check no longer identifies edits as described here, but compares two merge orders ([TX1](bug-TX1-equal-edit-with-another-count.md)), and the test still applies.
