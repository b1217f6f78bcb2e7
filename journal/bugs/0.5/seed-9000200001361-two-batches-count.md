# One corrupt reply let two batches of the catalog count, and the object index lost entries

**Found by** the simulation, seed 9000200001361 at 0ae622d0. Release 0.5 has the same code.

**How it showed.** `verify` said that an intact server lacked nine objects, and no maintenance ended that. They were deltas, which `verify` looks up by hash.
A lazy clone that reached only that server could not have found them either.

**Cause.** Two clients extended the index from the same cursor. The second's lookups had meanwhile loaded the first's run, so its batch omitted those slices.
That is harmless if it loses the race. But a few bytes of the first batch were zeroed in the reply to its read-back, so it skipped that batch as torn, and took its own for
the winner. Its run covered the first one's interval, and replaced it. Records repeat a read that has a zero byte, but the catalog has zeros of its own, and had no such rule.

**Fix.** A scan that has skipped a zero byte outside every intact batch is repeated, until two scans agree. That costs one more scan behind a torn batch, and nothing otherwise.
A check that the cursor has not moved during the plan would have saved this schedule, but two clients that continue different winners would still have lost entries.

**Test.** `TestZeroedReplyDoesNotLetASecondBatchCount` zeroes each offset of one reply.
