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
