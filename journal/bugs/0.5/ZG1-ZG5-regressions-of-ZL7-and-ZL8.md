# ZG1 to ZG5: regressions of the fixes of ZL7 and ZL8

**Found by** an independent test of those fixes.

| id | how it showed | cause |
|---|---|---|
| ZG1 | `revert --author` of 1,000 keys with concurrent changes, before 50,000 commits, took over 150 s instead of 0.85 s, and held the write lock. | It read the log of each such key. |
| ZG2 | It refused a table with `rows = "position"` to which the lab and then another author had appended a row. | The check compares elements by name, and the other row had taken the index of the reverted one. |
| ZG5 | It exited 8 for the accepted loss of another author's superseded version. | It read that version. |
| ZG4 | An open Python file of a saved log failed after `reset --soft` and `gc`. | Its entry named the tree of the dropped commit. |

## Fixes

- **ZG1, ZG2, ZG5.** The history is read first only if two selected changes give an element the same content, or replace the same content. Only then can a merge have counted two edits as one.
  The fuzzer of ZL7 still finds no wrong key in those 85 seeds, and 257 conflicts, against 254 before that fix and 266 after it.
- **ZG1.** From the ninth key on, a full clone finds the writers of all keys in one walk. For 300 keys before 3,000 commits, the revert takes 0.15 s instead of 8.2 s, or 0.46 s if each key has a repeated edit. Before ZL7's fix those took 0.08 and 0.15 s. Each is one run.
  A lazy clone, and one with an accepted loss, still reads one log for each key with a repeated edit.
- **ZG5.** A key with a repeated edit whose check needs a lost version is a conflict.
- **ZG4.** If the tree of an entry is missing, the read uses the staged state, provided that it has the same value.
- **Tests.** `TestRevertOfRepeatedEditsWalksTheHistoryOnce`, `TestRevertOfConcurrentChangesKeepsARowThatTakesARevertedIndex`, `TestRevertOfConcurrentChangesBesideALostVersion`, `TestEntryOfACommittedLogOutlivesTheStagedTree`.

## ZG3, a row of a positional table is restored twice

Release 0.5 has it too. The lab deletes one row on two branches, and another author deletes another. The revert exits 0 with the lab's row twice. In a similar history it can keep a row that the lab has inserted.
The check of ZL7 is the attempt that failed here: rows are named by their index, so the other author's deletion counts as an edit of the same elements.
[A later check](ZG3-revert-of-positional-rows.md) identifies the rows by their cells.
In the tester's differential fuzzer, 14 of 13,851 keys were wrong before that check, against 17 before ZL7's fix. All 14 are positional tables, and no key has a worse result than before.

## Open: ZG7, the remaining cost of ZL7's fix

For a key with a repeated edit, `RestoreElements` compares and merges every later version. For 100 tables of 500 rows, the tester measured 14 s with 100 later versions and 25 s with 200, against under 1 s before. The results are right.
Computing the inverse first, and reading the history only if it keeps an edit, would avoid that in most cases. It was not built, and the wrong answers of ZL7 are worse than this cost.
The test is `TestKnownIssueRevertOfARepeatedEditReadsEveryLaterVersion`.
