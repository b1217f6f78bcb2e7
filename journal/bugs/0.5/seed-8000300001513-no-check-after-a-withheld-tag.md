# A push checks no slice after the entry of a withheld tag (open)

**Found by** the simulation, seed 8000300001513.

**How it showed.** One push sent a branch and a new tag, and exited 0, although the second server lacked the slice of both. The first server had it.

**Cause.** While the first server stalled, the second got the branch's entry, and the tag was withheld. With one pending ref, `commitOn` reads the trailers in the round trip of the entry, and marks them as checked.
A restore in place then removed the pack and kept the records. The tag's entry followed, and no trailer was left to read.

**Effect.** The bytes equal those of a restore just after the push, which the [limits](../../../docs/guarantees.md#limits) allow. But the push should have found this loss and exited 5, as it does without the stall.

**Attempt.** In a prototype, `commitOn` sends those reads only if no ref is withheld. The test then passes, and so do those of `internal/transfer/push`. It should cost one round trip, only after such a stall. It has had no long run and no independent test, so it is not applied.

**Test.** `TestKnownIssuePushChecksNoSliceAfterTheEntryOfAWithheldTag`.
