# ZG3: `revert --author` repeats, keeps or omits a row of a positional table

**Found by** an independent test of the fix of ZL7.

**How it showed.** The lab deletes one row on two branches, and another author deletes another. The revert exits 0 with the lab's row twice.
A fuzzer with more positional tables showed that the lab's changes need not be equal: of two different deletions, one could stay.

**Cause.** A positional row is named by its index. So the inverse and its check take two edits of different rows for edits of one, and the reverse.

**Fix.** For a positional table with concurrent selected changes, `HasWrongRows` identifies rows by their cells. A row that only the selected commits have added or removed must
occur as often in the result as before them. If the authors have both changed some row, the total must be wrong too, since undoing one cell gives a row that no version has.
A refused key is restored from the history if that is exact, and is otherwise a conflict.

**Options.** The tester's differential fuzzer ran against the previous build, with 300 positional tables for each seed. In *own rows* each author edits only their own rows. In *shared rows*, each edits one column of any row.
The rows of one workload and size are from one run.

| check | workload | positional keys | wrong before | wrong after | right before, now a conflict |
|---|---|---|---|---|---|
| a differing row, and the total against the others' net change | own rows | 20,068 | 133 | 14 | 0 |
| the count of each row | own rows | 20,068 | 133 | 0 | 0 |
| the count of each row, and always the total | shared rows | 12,511 | 85 | 11 | 0 |
| the count of each row | shared rows | 12,511 | 85 | 2 | 7 |
| **the count of each row, and the total if a row is shared** | shared rows | 12,511 | 85 | 3 | 0 |
| **the same** | own rows | 20,605 | 124 | 0 | 0 |

The total alone, which was the first proposal, misses some. In one such case a kept insertion and a kept deletion cancel.
With the chosen check, 21 of the 209 wrong results became right and 185 became conflicts. No result became wrong, and none changed for 2,096 keys under other rules.
One of the 3 is an error of the fuzzer's model, for two rows with one name. The scripts of ZG1, ZG2 and ZG5 give the same results as before.

**Cost.** Such a table gets one more merge, and each of its selected versions is parsed again. A revert of 1,000 such tables took 0.41 s instead of 0.31 s, in one run each. The history is read only if a row's count differs; an accepted loss in it is then a conflict.

**Still open.** The other 2 are real. The revert keeps a row that the lab has inserted and another author has edited, or it keeps an insertion and a deletion beside a shared row.
Comparing the total for every such table could refuse the first. That would read the history of each, as in ZG1 and ZG5, and was not built.

**Tests.** `TestRevertOfConcurrentPositionalRowsIsExactOrAConflict`, `TestRevertOfConcurrentChangesKeepsAnotherCellOfAPositionalRow`, and for the rest `TestKnownIssueRevertKeepsAPositionalRowThatAnotherAuthorHasEdited`.

## Open: two regressions of this fix

An independent test of the fix found both. It stays, because a wrong table is worse than either.

**ZH2, a false conflict.** The lab only edits cells, on two branches, and another author edits another cell of one of those rows. Others delete or append one unrelated row on both branches, as a cherry-pick does.
The revert exits 4 and changes nothing, where release 0.5 gives the right table. `HasWrongRows` subtracts the added rows of each other commit from the total, so an edit that the merge has counted once counts twice. Beside a shared row, that total decides.
The test is `TestKnownIssueRevertConflictsAfterEqualDeletionsOfAPositionalRow`.

**ZH3, a cost.** The lab makes different edits on two branches, and another author later changes another cell of one of those rows. No other commit has that row as it was before the lab's edit, so the check reads every later version.
For 100 tables of 500 rows with 100 later versions, the tester measured 17.6 s, against 1.9 s before the fix and 2.7 s if that cell is in another row. The result is right. It is listed with ZG7, whose test covers only the repeated edit.

**Attempt.** A prototype skips the check if no selected change alters the number of rows. It passes the history of ZH2 and the other tests of positional rows, and would also skip the reads of ZH3, which was not timed.
In the tester's fuzzer it changed none of 11,424 results, of which 3 are wrong with or without it. That fuzzer makes one edit of a table in each commit.
So it cannot show the risk: a commit that inserts one row and deletes another would lose the check. The fix to try skips it only if each selected change also leaves every row at its index.
