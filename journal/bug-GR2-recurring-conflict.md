# GR2: a resolved conflict on a daily updated key recurs (open)

**Found by** the author of the prototype for ST1.

**How it showed.** After one conflict on a key that a lab updates daily, labs that merge each other get that conflict again every day. It
ends when the lab stops writing the key for a few days.

**Cause.** Each resolution is concurrent with the lab's next write, so the next merge again has two different changes.

**Fix.** None. The prototype tried to ignore resolutions as writes, which turned 1.4% of conflicts into merges, some to doubtful values. No
value is lost or wrong.

**Test.** `TestResolvedConflictOfADailyUpdatedKeyDoesNotRecur` is an expected failure.
