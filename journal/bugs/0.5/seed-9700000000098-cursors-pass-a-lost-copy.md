# Seed 9700000000098: steps never copy an unsaved move again

**Found by** a seed of CI, after a change had shifted the schedules.

**How it showed.** A pair stayed unequal through 255 steps. One server had a partial push that the other lacked.

**Cause.** A step had copied that move. A restore in place removed the copy, and the step then stored its feed cursors on the restored disk. The move had no witness and no mark, and no later note named its ref.

**Fix.** The pass of the marks reads both records of every ref anyway. It now lists those whose heads differ in `buckets/replication`, so the next step compares them. A note for each would cost an fsync for every lab after an outage.

**Cost.** One read of that file for a batch with a difference, and one replace if the difference is new.

**Tests.** `TestStepsCopyAgainAnUnsavedMoveThatTheirCursorsHavePassed`.
