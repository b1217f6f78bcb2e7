# GR2: a resolved conflict on a daily updated key recurs (fixed)

**Found by** the author of the prototype for ST1.

**How it showed.** After one conflict on a key that a lab updates daily, labs that merge each other get that conflict again every day. It
ends when the lab stops writing the key for a few days.

**Cause.** Each resolution is concurrent with the lab's next write, so the next merge again has two different changes.

**Fix.** None. The prototype tried to ignore resolutions as writes, which turned 1.4% of conflicts into merges, some to doubtful values. No
value is lost or wrong.

A second attempt was measured on a model of 8 labs over 12 days. It gave a conflicted key the value of a commit that descends from every other
commit that wrote the key, unless a concurrent resolution had kept an overwritten value.

| the labs resolve with | conflicts on days 7 to 12 | with that rule |
|---|---|---|
| their own value, as in the test | 40 | 40 |
| the newest value | 36 | 0 |

A lab that keeps its own value rejects the update, so the next update must conflict. In the second row, all 36 are keys on which the merge bases
conflict. [merging.md](../../docs/merging.md#what-a-merge-does) promises that those merge only if the heads agree, and version 1 of the algorithm specifies it.
The rule therefore needs a new version, and must read every write of the key. It was not adopted.

**Test.** `TestResolvedConflictOfADailyUpdatedKeyDoesNotRecur` is an expected failure.

**Review.** This page does not claim that no fix exists. In the expected failure a lab keeps its own value, for which the second attempt argues that the conflict
is right. So that test shows the recurrence, but a fix for the second row would not make it pass. The reviewer did not repeat the measurement.

**Fixed** by [version 2 of the algorithm](../nested-bases.md), which every merge with nested bases now uses.
