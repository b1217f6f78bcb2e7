# Conflicts among many heads

## Problem

With 30 labs editing one table and two of them one cell, c79c3ca refused `prefer`, and `take` silently
discarded 29 labs' cells. Its advice for a deleted table excluded every lab. An excluded lab was merged
anyway if another had pulled it.

## Who takes part in a conflict

`prefer` lets a side win only the conflicts in which it takes part, so it cannot decide a conflict between two
others unseen. The fold does not say who that is. A lab that has pulled `main` carries the edits of `main`,
and `main` is then dropped as an ancestor. So each head is compared with its base against the current branch,
and the current branch with that same base. The report, `prefer` and the check of `take` all use this.

## Preferring an edit to a deletion

| value given to the deleting head | outcome |
|---|---|
| None: skip the head | Not built. The base of a later step can contain edits that only this head has brought in, which would then look reverted. |
| Its base against the other heads | Wrong. It lost the edit of `main` when only the deleting lab had pulled it. The property test failed for 11 of 300 seeds. |
| Its last value before the deletion | Chosen. 3,000 seeds pass. |

## The heads to exclude

Trying each head in a dry run costs one merge for each, at 3 s for 600 heads, and was not built. Conflicts
instead add edges to a graph of heads, held as bit sets, and a greedy vertex cover is checked by one dry run.
Only if that finds more conflicts, such as cells that a deletion hid, are heads tried one by one, up to 64.
The set is minimal, not minimum. In 3,000 seeded merges it was always sufficient, and every member necessary.

## An excluded branch that arrives through another

Testing whether the excluded head is an ancestor misses a lab that has committed again since it was pulled.
Stopping at any shared commit also stops when the excluded lab has pulled a good one. The two commit graphs
are isomorphic, so no test on the graph separates them. The reflog does: a commit belongs to the branch to
which it was first pushed. It is read only if there is a shared commit that the current branch lacks.

## A sync that ends in a conflict

The first attempt moved the local branch only after the last round. Two simulation tests of disk loss failed:
a process killed after its merge had reached one server left that merge in no clone's branch. A sync now moves
the branch in each round, moves it back on a conflict, and merges again so that the report matches the branch.

## Cost

Dry runs through the command line, alternating, three runs each, on a shared 32-core machine. The load average
was 20 to 35 for the first four rows, and 50 to 175 for the others.

| case | c79c3ca | now |
|---|---|---|
| 30 labs edit a table of 2,000 rows, 5 cells in conflict: report | 0.53 to 0.62 s | 0.39 to 0.54 s |
| the same with 600 labs | 10.2 to 11.0 s | 9.2 to 10.1 s |
| the same, without 5 labs | 3.0 to 3.4 s | 3.1 to 3.8 s |
| the same, with `prefer` | refused | 8.4 to 8.7 s |
| 20,000 tables in conflict: report, now with cells | 3.6 to 5.3 s | 5.9 to 7.4 s |
| 20,000 `take` resolutions of tables, now checked | 1.0 to 1.4 s | 4.7 to 5.8 s |
| 600,000 `take` resolutions without a rule | 40 to 49 s | 8 to 12 s |

Run one key at a time, the report of 20,000 tables took 3.5 times as long as c79c3ca, and the check 12 times;
both now run concurrently. The last row took twice as long as c79c3ca until a side's value was taken from the
fold, and not looked up in its tree.

Of 200 random histories with 8 resolutions each, c79c3ca completed 958 merges. All have the same hash now, 348
of them with `--discard-clean-edits`.
