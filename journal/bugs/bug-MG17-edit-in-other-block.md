# MG17: An edit landed in another block of a table

Found by the tester of merges. Blocks repeated the keys and one row. One side edited that row, and the other deleted its block or
inserted one above. The edit went into another block.

**Cause.** Rows were matched for each key separately, and the first of several equally good matches was taken.

**Fix.** The matching stays, since hashes depend on it. It is checked against all shortest edit scripts of the whole table
(`table_alignment.go`). A row on which they disagree with it, or with each other, conflicts with any change at or beside it
(`table_check_unkeyed.go`).

A first version compared only a forward and a backward diff, and left 98 wrong results of 937 in its own generator. Those cases
were not kept. The test now decides ambiguity by exhaustive search: a wrong result is accepted only if fewer changes than the true
ones produce the same bytes. That showed faults that were no such cases, all now conflicts: equal rows added at different
positions became one, two ambiguous deletions hit one row, and insertions changed their order.

**Test.** `TestEditStaysInItsBlock` and `TestRowsWithoutUniqueKeysKeepTheirIdentity`, which also passed with 60,000 seeds. Each fails on 0.3. The script that first showed the bug passes.

**Cost.** 30,000 tables of 4 to 13 rows, in which each head makes one or two changes. No merge that 0.3 got right has other bytes.
Each of the 81 results that are still wrong has a shorter history with the same bytes; see [KB6](bug-KB6-renumbered-row.md).

| heads | distinct values | wrong in 0.3 | wrong now | right in 0.3 | of those, now a conflict |
|---|---|---|---|---|---|
| 2 | 1,000 | 8 | 0 | 2,917 | 41 |
| 2 | 5 | 50 | 2 | 2,947 | 68 |
| 2 | 2 | 155 | 15 | 2,987 | 255 |
| 3 or 4 | 1,000 | 45 | 0 | 3,652 | 390 |
| 3 or 4 | 5 | 242 | 17 | 4,011 | 500 |
| 3 or 4 | 2 | 995 | 47 | 4,201 | 1,254 |

Two edits of 200,000 rows by position took 3.9 s instead of 1.3 s (best of three, on a loaded machine).
