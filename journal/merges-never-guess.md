# An inference may raise a conflict, and never moves an edit

This replaces the sections on renames and on common lines in [merge-rules.md](merge-rules.md).

## Problem

A trial of e58a721 as a new user found wrong merges with exit 0. Replacing the column `faulty` by `approved` turned the other side's
`faulty=yes` into `approved=yes`. A renumbering went unnoticed if one column was also rescaled, because rows were compared whole. `union`
wrote one `result: FAIL` for two records. The same inferences made some merges 12 to 35 times slower than in c79c3ca.

## Tables

A row is its key and a column its name, so a rename is a deletion and an addition, and conflicts with an edit by itself. Suspicion is
needed only where that merges cleanly but wrongly: a rename that meets a deletion or another rename, and a renumbering.

| option | result |
|---|---|
| No suspicion at all | Not built: a deleted row returns under its new key, and `reset_index` moves edits. |
| Conflict whenever both sides change one row | Not built: that gives up merging by cell. |
| Look for moved values in each column, in whole rows, and in the permuted columns together | Chosen. No misplaced edit in 2,000 generated renumberings, with rescaled gains and repeated serial numbers. |
| A majority of moved values suffices | Independent edits of a third of the cells conflicted in 167, 50 and 1 of 10,000 merges, for 5, 20 and 200 distinct values. e58a721 had none. |
| Few moves must also explain every change, or include two neighbors | Chosen: 72, 10 and 0. That is the remaining cost. |
| A renamed column conflicts only with an edit or deletion of it | 214 of 10,000 numeric merges got another column order or spelling than in e58a721, so another hash. Any other change of the header now conflicts too, and none differs. |

Keys that are one number still match under `compare = "numeric"`, since the rule declares that. The history of each head's renames
is gone. If only the merge of several heads looks like a rename, and no single head does, the step is repeated without that suspicion.

### A second reader's cases

On b7c6484, six new renumberings misplaced an edit: three short shifts or swaps beside an unrelated edit, repeated rows, a change of
case, and a column that was renamed and moved. Eight tables that were cut in their last cell merged cleanly. All now conflict. So does
a complete new last row without a line break, which has the same bytes as a cut one, unless its last cell has its column's full format.

The figures count 5,000 merges of 3 to 32 rows with three numeric columns, for 5, 20 and 200 distinct values. The renumberings are
deletions, insertions, swaps and sorts, with up to two other edits. The independent edits change a third of the cells.

| suspicion | misplaced edits | false conflicts | the same, with an appended row |
|---|---|---|---|
| b7c6484 | 1,270, 140, 49 | 86, 13, 0 | 122, 46, 6 |
| and shifts from a diff of whole rows, and swaps of whole rows | 623, 74, 30 | 118, 13, 0 | 212, 46, 6 |
| the same, also in each distinctive column | 621, 64, 18 | 136, 26, 2 | 251, 108, 34 |
| those shifts, and two distinctive cells that moved between the same rows | 710, 81, 2 | 86, 25, 2 | 180, 58, 8 |
| **shifts that align the tables' ends, and such cells among at most 16 changes** | 784, 81, 2 | 86, 25, 2 | 133, 58, 8 |

The fourth option refused 236 of 1,110 larger tables in which every cell was rewritten, and the chosen one none. No option had fewer
false conflicts than b7c6484. Each one that remains has values that moved between rows, so accepting it would accept a renumbering.

### Comparing rows instead of searching for patterns

Those rules looked for patterns of exactly equal values, and one edit broke a pattern. One test replaces them: does a row that both sides
changed resemble another changed row in more cells than it resembles itself? The shared cells must be unlikely by chance, or lie in a column
that mostly kept its values. A unique name that moved counts by itself.

These figures come from the generator of `table_renumbering_test.go`, again 5,000 merges for 5, 20 and 200 values. Its other side edits one
row, so they are not comparable with those above. False conflicts are counted for four kinds of independent edits.

| suspicion | misplaced edits | three cells edited | a third of the cells | one column rewritten | two of three rewritten |
|---|---|---|---|---|---|
| the patterns above | 127, 42, 0 | 21, 1, 1 | 33, 13, 2 | 14, 10, 0 | 32, 41, 2 |
| a lead of two cells, or of one in a permuted column | 12, 0, 0 | 41, 3, 0 | 614, 76, 2 | 233, 16, 0 | 1,928, 53, 0 |
| **any lead that is unlikely by chance, or in a permuted column** | 4, 0, 0 | 45, 3, 0 | 699, 117, 3 | 233, 16, 0 | 1,926, 338, 2 |

Of 100 tables of 1,000 rows with every value rewritten, the three refused 0, 0, 0, then 60, 90, 4, then 11, 0, 3.

Two kinds remain, because a merge sees only the files:

- The row that moved to a key equals the row that had it (20 more merges with 5 values, under every rule). That key's line has not changed, and
  the edit lands on a row with the same cells.
- The moved row was also edited, so that cell edits are a short explanation too. Deleting the first of `4,4,0`, `4,4,0`, `4,4,3` and editing
  the next gives `4,4,4`, `4,4,3`. So does editing the first two rows and deleting the third. All four misplaced edits followed two such edits.
  Every edit of a cell could be a row that was replaced by a similar one, so refusing all of these means giving up merging by cell.

## Union

The diff between two insertions is gone. Always writing both would duplicate a list item or a shared first line, which e58a721 wrote
once, and so change a correct hash. Those cases conflict. A line is written twice if it repeats in a version, or is a later field of a record.

A text without repeated lines was merged like a table if one side moved lines, so a new line followed its predecessor. With the records
`p1, good` and `p2, bad` exchanged on one side, and `p2` corrected to `p9` on the other, b7c6484 gave `bad, p1, good, p9`. That merge is
deleted, and such a move conflicts. Of 1,000 generated lists, a quarter of them sorted, 139 more conflict. Of 71,000 generated tables and
texts, none merges to other bytes than on b7c6484.

That went too far. Merges themselves order the lines of an append-only log differently on different machines, and the simulation then
stopped at a conflict that nobody had caused, in about 1 schedule of 3,000. The merge is back for texts in which no side changed or
deleted a line, which are 11 of those 139 lists.

## Rules that a merged branch changes

The commit graph cannot tell an analyst's new rule from a lab's. Requiring the current branch's rules in every merge of several heads
made the guide's merge fail in the other direction, so a first rule for a table or JSON still applies at once. A merge of two heads must
not depend on its direction at all, and is checked only against the base.

## Checks against e58a721

| merges | same result | now a conflict | different |
|---|---|---|---|
| 2,000 of two to four heads with frequent renames, through both binaries | 935 hashes and 402 conflicts | 663 | 0 |
| 53,641 tables of two heads | 26,299 values and 18,746 conflicts | 8,595 | 1 conflict is now clean |
| 25,761 unions | 19,662 values | 6,095 | 4; in the three examined, e58a721 dropped a line that the sides inserted at different positions |

## Speed

CPU seconds of single runs on a shared 32-core machine at a load of about 20. The e58a721 column is from an earlier stress test.

| case | c79c3ca | e58a721 | without the inferences | now |
|---|---|---|---|---|
| `union`, both append 40,000 lines | 0.2 | 3.5 | 0.1 | 0.1 |
| the same, 200,000 lines | 0.7 | 8.1, conflict | 0.3 | 0.3 |
| one side changes 200,000 row keys | 1.2 | 9.4 | 10.2 | 2.9 |
| both change 499,000 row keys | 4.7, wrong | 64 | 7.5 | 2.3 |
| advice for 200 labs with 20 conflicts | 0.7, unchecked | 16.6 | | 2.3 |

Deleting the inferences was expected to fix the third case, and did not: the search for moved values ran instead, and the report merged
twice. The search is now skipped if no kept row changed, and a key with few conflicts keeps its outcome; those were not timed apart. The
advice no longer rechecks a head that conflicts with one that is kept. It still repeats the merge to verify what it advises.
