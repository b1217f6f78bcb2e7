# RA1: a change that is made again after its revert is lost

**Found by** classifying the possibly lost writes of [nested-bases.md](../nested-bases.md). Release 0.4 has it too.

**How it showed.** Two labs change a key equally, and one reverts its change. Two heads each merge all of that, and both have the reverted value.
One of them makes the change again. Their merge is clean, and has the reverted value. No resolution is involved, and the bases need not be nested.

**Cause.** The bases are the second lab's change and the revert. Their merge has the changed value, although the real merges, in another order, had the reverted one.
So the new write equals the base tree, and the other head seems to have reverted it.

**Fix.** A conflict, if a step keeps the value of one of its bases that this side has not written since, over a value that the other side has written after that base
(`listReappliedKeys`).

**Cost.** One tree merge for each base of a step with several. Commits are read only for a key that returns to a base's value. A step with one base, and a nested merge of
version 2, cost nothing. Milliseconds of `BenchmarkDailyMerge` in version 1 on day 4, lowest to highest of three alternating runs, on 4 cores of a loaded machine:

| history | without the check | with it |
|---|---|---|
| analysts' branches, 1,000 keys a commit | 330-401 | 528-721 |
| the same, 17,000 keys | 604-906 | 1,378-2,254 |
| labs merge each other, 1,000 keys | 118-164 | 346-384 |
| one shared table: analysts; labs | 651-752; 118-161 | 494-721; 149-221 |

One merge for all bases of a step would be cheaper, but needs a tree operation on more than three trees.

**What failed.** Without "after that base", the check also refused a revert that replaces an equal, concurrent change, which is the ordinary three-way result for two heads.

**Test.** `TestChangeThatIsMadeAgainAfterItsRevertIsNotLost` fails without the fix.

**Under a rule,** an edit of another field hid the case from that comparison of whole values. `listReappliedElementKeys` applies the same condition to each cell, field or record,
for the keys under a rule in which a base differs from the base tree. It only adds conflicts, so a clean merge keeps its hash. It reads values only if the two sides differ in that key,
and commits only for an element that has returned to a base's value. `TestFieldThatIsChangedAgainAfterItsRevertIsNotLost` was an expected failure, and now also has tables,
edits on both sides, three heads, and a control that must merge.

Its cost is within the noise of a machine with a load of 90. `BenchmarkDailyMerge` on the shared table, three alternating runs: analysts 393-547 ms without it and 424-538 with it; labs 213-270 and 236-312.

**Widened.** "After that base" missed a write that has seen the base's value through another commit. See [nested-bases.md](../nested-bases.md#an-oracle-without-bases).

**Replaced** by [the provenance check](../merge-provenance.md), which keeps these tests.
