# MG12: a merge of two labs drops a change that two merges keep

**Found by** the tester of merges.

**How it showed.** main had merged and reverted lab a's change, and lab c made the same change independently. One merge of both labs dropped
it in 5 of 24 orders.

**Cause.** The fold united the equal changes of a and c, and then applied main's revert to both.

**Fix.** `foldHeads` lets a step replace a value that several heads set only if the step's head shares it with each of them. Otherwise the
key conflicts, with its own reason. The format forbids another result.

**Test.** `TestRevertOfOneEqualChangeDoesNotUndoTheOther` fails on 0.3. `repro_equal_change_is_reverted.py` passes. The model of
`TestMergeMatchesBruteForce` has the new check, written separately on whole maps.

**Cost.** One more tree merge for each step that a step with another base follows. 256 of 310,422 clean random merges now conflict (ST1).
