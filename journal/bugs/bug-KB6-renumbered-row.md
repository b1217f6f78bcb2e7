# KB6 and KB36: a renumbered row can look like an edited one

Known from a generator of renumberings; see [merges-never-guess.md](../merges-never-guess.md). The other side's edit merged into
the wrong row (KB6), and independent edits conflicted as a renumbering (KB36).

**Cause.** The check asked only whether a changed row resembles another more than itself.

**Fix, in part.** If a side has the base's keys in the base's positions, it is aligned without its keys. If that takes fewer
changes than the reading by key, an edit of a row that it moves conflicts. For a key column without a name, which is a row
index, equally few changes suffice.

| 5,000 merges with 5 distinct values | 0.3 | now |
|---|---|---|
| The edit lands in a moved row that was also edited | 4 | 0 |
| The edit lands in an equal row | 20 | 7 |
| False conflicts, three cells edited | 14 | 14 |
| False conflicts, two of three columns rewritten | 1,903 | 1,946 |

With 20 and 200 values no figure changed. Two edits of 200,000 rows took 2.1 s instead of 0.9 s while the check ran for them; it
now runs only if a side changes three rows, or the number of rows and one of them.

**Test.** `TestShorterRenumberingConflicts` and `TestRenumberingAmongFewValuesNeverMovesAnEdit` fail on 0.3. The latter keeps its
3,000 cases, and has 3,000 more with extra edits among 5 values. It exempted every equal row. It now exempts a move only
if no shorter script shows it, and then only for an equal row or the new cases with 5 values.

**Open, because no fix is possible.** Each pair of histories gives the same three files, and needs two answers.

| base | one side | first history | second history | expected failure |
|---|---|---|---|---|
| `1,1.00` `2,1.00` | `1,1.00` | Row 2 is deleted, so an edit of row 1 must merge. | Row 1 is deleted and row 2 renumbered, so it must conflict. | `TestRenumberedEqualRowKeepsItsEdit` |
| `101,ok`, by position | `900,ok` | A serial number is corrected, so an edit of the status must merge. | Another sensor replaces the row, so it must conflict. | `TestRowReplacedInItsPositionKeepsItsEdit` |
| `1,1` `2,2` | `1,2` `2,1` | The rows exchange their keys, so an edit of either must conflict. | Two cells are edited, so it should merge (KB36). | `TestEditsThatResembleRenumberingMerge` |

A conflict for every tie was rejected: appending a channel with default values would conflict with an edit of any equal channel.
A conflict for the second pair would end merging by cell.

**Review after 0.4.** Accepted as a limit for a row without a unique key. Renumbering stays open. See [fault-test-review.md](../fault-test-review.md#after-release-04).

**Renumbering among equal rows now conflicts.** If the script by key is only one of the shortest, and another gives a row another key, the other side's edit of that row conflicts, provided that its values
occur under another key. `stable_rows` merges it. The price is the one rejected above: appending a channel with default values conflicts with an edit of an equal channel, if all later channels are equal too.

- A conflict for every tie was tried first, since it deletes the special case of an index. It refused independent edits of distinct rows, such as an edit beside an insertion, in `table_property_test.go`. Hence the condition of equal values.
- The other side's deletion of an equal row merges, because each reading leaves the same values. It conflicts only if this side deleted another key, since the two may have deleted one row.

| 2,000 merges of independent increments: rows, distinct values, rows that one side edits | false conflicts before | after |
|---|---|---|
| 20, 2, 3 | 0 | 67 |
| 200, 2, 10 | 0 | 10 |
| 200, 2, 100 | 1,442 | 1,442 |
| 200, 5, 20 | 0 | 7 |
| 200, 1 or 50, 20 | 0 | 0 |

A row that is renumbered and edited at once, among distinct values, is still read as an edit under its old key. It has no evidence but its position, like the row without a unique key. So have equal rows that exchange keys, which changes no byte.

| changed test | change |
|---|---|
| `TestRenumberedEqualRowKeepsItsEdit` | The expected failure became a passing test of both histories. |
| `TestShorterRenumberingConflicts`, "equal row appended" | A merge became a conflict. |
| `TestEveryEditOfManyHeadsIsMergedOrInConflict`, `TestRandomTablesMatchModel` | Same seeds. A case that has such a tie and gets this conflict is checked against the model under `stable_rows`. |
| `TestEditMergesAfterCorrectionsOfAnImport`, `TestEditMergesAfterACorrectionOfAForcedImport` | Same files, under `stable_rows`. |
| `TestAmbiguousEditsOfATableConflict`, "cut in an empty first cell" | Its two rows differ, so that its control merges and the truncation is the only reason of its conflict. |

`TestShiftOfEqualRowsNeverMovesAnEdit` is new.

## Independent check

A model that wrote none of the change reviewed 5d8a3977. The verdicts are model-labelled.

**The conflict for every tie among equal rows was a regression.** These merges ran through the command line, under `key = "id"`. The other side edits the second row.

| base | one side | 0.4 | 5d8a3977 | now |
|---|---|---|---|---|
| 5, 0, 0 | appends a row with 0 | merges | conflict | merges |
| 5, 0, 0 | edits the first row, and appends a row with 0 | merges | conflict | merges |
| 5, 0, 0, 0 | edits two cells, to 0, 0, 0, 6 | merges | conflict | merges |
| 5, 0, 0 | deletes the last row | merges | conflict | conflict |

Labs append rows with default values every day, and two tests of imports had needed `stable_rows` to keep passing. So a tie now conflicts only if the side has fewer rows than the base.
That conflict stays, although it too can be false: dropping a row and resetting the index is the usual way to renumber, and deleting exactly the last of several equal rows is rare.

| test | verdict on 5d8a3977 | now |
|---|---|---|
| `TestRenumberedEqualRowKeepsItsEdit` | Stricter. | Unchanged. |
| `TestShorterRenumberingConflicts`, "equal row appended" | Weaker: it required a merge, and then required the false conflict. | As in 0.4, with the second and third merge above as new cases. |
| The two tests of corrected imports | Weaker: they no longer ran under the default rule. | As in 0.4. |
| `TestRandomTablesMatchModel` | Weaker for insertions and edits. | The retry under `stable_rows` needs a side with fewer rows. |
| `TestEveryEditOfManyHeadsIsMergedOrInConflict` | As strict, given the conflict: only a head without the last row allows the retry. | Unchanged. |
| `TestAmbiguousEditsOfATableConflict` | As strict: the truncated file has the same last line. | Unchanged. |
| `TestShiftOfEqualRowsNeverMovesAnEdit` | New. | Weaker: it exempts an insertion that gives the same table as an append. `TestRowInsertedAmongEqualRowsKeepsTheirEdits` is that case's expected failure. |

**The remaining cases are limits.** An exchange of equal rows changes no byte, so refusing it would refuse every edit of a row that has an equal one, even without another side. A row that is
renumbered and edited has the bytes of an edit under its key, so refusing it would end merging by cell. An insertion among equal rows has the bytes of an append. The commits between the base and the
head add no evidence, since one save can hold either history.
