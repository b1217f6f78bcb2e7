# TM9: equal corrections of a table conflict with an edit of another row

**Found by** the tester of the merge fixes.

**How it showed.** Two labs made the same correction, and main edited another row after merging one. The whole value conflicted in 6 of 24
orders.

**Cause.** The fix of MG12 compared whole values, also under a rule.

**Fix.** Under a rule, the check of TM3 decides.

**Test.** A case of `TestRevertOfOneEqualEditDoesNotUndoTheOther` fails without the fix, and the model of `TestMergeMatchesBruteForce` now
checks by field. The tester's script passes.
