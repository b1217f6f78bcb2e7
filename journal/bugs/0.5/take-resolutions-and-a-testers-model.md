# `take` resolutions disagree with a tester's model: no bug

**Found** by a tester's fuzzer, whose model of unique cell writes disagreed with 24 histories of five branches, all with `take` resolutions. A rerun of 80 seeds had 23 such histories, all among the 40 seeds with `take`.
In 19, the model expected a conflict, and the merge had a value. In 4, `blame` named another commit.

**Cause.** The model made each `take` a new write, which is concurrent with a later edit of the taken value on another branch. [The format](../../../docs/format/merge.md#algorithm-version-2) says that a resolution that takes a parent's
value is no write, and a three-way merge agrees: the base and the resolving side have the taken value, so the edit applies. The model also never credited a merge that takes a value which another head had already replaced.

**Check.** In a corrected model, a `take` of a current write only overrules the other writes, and a `take` of a replaced value is a write, for which `blame` may name the merge or the first writer. It agrees with all of those 40 seeds:
592 merges, with their `blame`, cell log and `revert --author`. The 108 conflicts of a whole value are outside both models. Nothing in bkv has changed.
