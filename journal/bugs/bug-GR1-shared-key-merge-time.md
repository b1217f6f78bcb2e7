# GR1: merge time grows with the history of a key that all labs edit (fixed)

**Found by** the author of the prototype for ST1.

**How it showed.** Labs that merge each other daily, and all edit one key under a rule or add 1,000 keys a day, merge more slowly each day.

**Cause.** No base contains every write of such a key, so its virtual base is folded at every level of the history. Above 16,384 differing
keys, whole trees are folded.

**Fix.** None. The memo of ST1 folds each set of bases once, but there are new sets each day. The prototype tried batches of keys, and still
took over 50 s. A result that does not depend on the whole history needs a new merge version, which would give two releases different
hashes. A cache of virtual bases on disk has not been tried. It would leave the first merge of each new clone as slow, and must store the
merged values. The chains of TV1 do not apply, since the writes of a shared key are concurrent.

**Test.** `TestWorkOfDailyMergesOfOneSharedKeyDoesNotGrowWithTheHistory` is an expected failure: the reads double from day 5 to day 10.

**Fixed** by [version 2 of the algorithm](../nested-bases.md), which every merge with nested bases now uses.
