# Which commit changed a cell: `blame`, the log of a cell, and merge summaries

**Problem.** Plotting one constant took `log --key` and 88 `get` processes, 61 s at 40 ms. The curve showed 9.8, 1.0, 9.8 for one change, because it compared neighbours in the log,
and branches interleave there.

## What a change is

| definition | result |
|---|---|
| Differs from the previous commit of the log | The misleading curve. |
| Differs from every parent, as `log --key` | One point for one change. But if two labs set 9.8 and then 5, and a resolution keeps 9.8, the curve ends at 5. Rejected by reasoning. |
| Follows one equal parent, as git does | A merge has no first parent here, so hashes would choose the author. It also hides a value that was undone before the merge. Rejected by reasoning. |
| **Differs from one of the latest changes among the ancestors** | Also lists the merge that decides, and only once. The newest line always has the current value. |

`blame` follows such a merge back to the commit that wrote the value. One pass computes both (`rev/trace.go`). Commits without news about the key share their parent's state, and a state is freed after its last child.

`TestBlameAndCellLogAgreeWithTheModel` computes the definition from whole sets of ancestors, on histories of real merges of up to four heads with resolutions. CI runs 30 seeds, and 600 passed once.

**A wrong guess.** I expected its first assertions on `blame` to be enough. A mutant that named the deciding merge instead of the writer passed them. The exact model that replaced them found a real difference:
`blame` keeps no record of deleted cells, so a row that a merge restores keeps its earlier writer, where the model names the merge. That names a person, and was kept. The log of a cell has no such exception.

## Cost

A new lazy clone, one `bkv-fileserver` with 40 ms, a table of 500 rows, 4 cores of a machine with a load near 90. Seconds, as single runs unless a range is given.

| history | command | format 2 | format 3 |
|---|---|---|---|
| 4 labs, 365 days, about 1,800 commits; three runs | log of a cell, 366 lines | 1.28-1.33 | 1.81-1.84 |
| | `blame` | 1.44-1.48 | 1.99-2.08 |
| 40 labs, 30 days, 1,231 commits, 42,000 keys | log of a cell | 1.14 | 1.54 |
| | `log --prefix` | 0.90 | 0.85 |
| | `merge --dry-run --stat`; without `--stat` | 0.75; 0.73 | 1.63; 1.66 |
| | `du`; `ls --delimiter /`; `ls --changed-since` | 0.68; 0.45; 0.60 | 1.18; 0.87; 0.80 |
| 40 labs, 365 days, 14,966 commits; two runs | log of a cell, 366 lines | **5.9-6.1** | **5.2-5.5** |
| one run | `blame` | **6.2** | **5.5** |
| one run | `log --prefix` | 7.8 | 4.6 |

**The target of 3 s is missed for 15,000 commits.** The server's log shows why: each commit's root node is one request, and about 5,800 complete in a second, which fits 256 in flight. Those take 2.7 s, and the
history and the index about 2 s before them. Reading the ranges between the nodes would cost 100 MB instead of 27. Skipping the branches of a merge whose value equals its main parent's would be fast, and would omit changes
that were undone or overruled. Not built. An exact shortcut needs a stored list of the keys that each commit changes, which [key-history.md](key-history.md) adds.

In a full clone, `blame` of a table of 100,000 cells with 200 versions took 4.4 s, and the log of one cell 0.6 s. An append-only file of 36,500 lines with 365 versions took 8.8 s, and 3.3 s after keeping the last version
in memory and skipping the diff for an append. It still reads every version whole. `du` reads every key, since nodes store no totals and their hashes must stay.

## Summaries

Each branch gets one line with its first cell, and the rest of 60 lines is dealt out in turns, so one lab's 1,000 cells hide no other lab's. With several merge bases, the difference from one base has the changes of the others.
The summary then uses the merge of that head alone, and one base only if that conflicts. Pages are written through one function that escapes every string. Both kinds were looked at in headless Chromium, the page of `diff` with markup in a cell.
