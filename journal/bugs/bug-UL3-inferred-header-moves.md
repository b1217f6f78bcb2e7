# UL3: short rows move the inferred header, and a deleted row returns

**Found by** the second tester of the clients.

**How it showed.** Under `key = 1`, a side appended long rows to a table with short ones, and the other deleted an early row. The merge had
that row again. 0.3 does the same.

**Cause.** The header was inferred in each version alone. In one, the early rows counted as title lines.

**Fix.** `checkInferredHeaders` refuses two versions in which one line is above the header in one, and the header or a row in the other.
`diff` says so too.

**Test.** `TestShortRowsThatMoveTheInferredHeaderConflict`, and a seeded comparison with the merge under a named key column, fail without
the fix. That comparison passed 400,000 seeds, and CI runs 5,000. The script passes.
