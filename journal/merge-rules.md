# Merging inside values without inventing, losing or misplacing data

[merges-never-guess.md](merges-never-guess.md) replaces the handling of renames and of common lines described here.
Timings are single runs on a shared 32-core machine at a load of 30 to 45, unless stated otherwise.

## Problem

Reconstructions of public bug reports and instrument formats showed that c79c3ca exited 0 with wrong data in
seven cases and refused 11 of 28 ordinary files. The causes were that a line was identified by its text and
occurrence, that a rename was always a deletion and an addition, and that the parser required unique names.
Merges that it got right had to keep their bytes, since commit hashes depend on them.

## The line diff

Deleted plus inserted lines, on texts of 20 distinct lines with scattered edits and two blocks of 200:

| lines, edits | own | go-udiff 0.4.2 | sergi/go-diff 1.4.5, default | the same without its timeout |
|---|---|---|---|---|
| 2,000, 30 | 456 | 1,614 | 456 | 456 |
| 100,000, 1,000 | 2,273 (61 ms) | 190,111 | 2,273 (80 ms) | 2,273 (92 ms) |
| 100,000, 20,000 | 34,044 (1.5 s) | 199,440 | 199,962 (1.0 s) | 34,040 (5.1 s) |

go-udiff stops searching after 100 edits, and in a union an oversized hunk restores the other side's deletions.
go-diff is bounded only by the wall clock, so it is either unbounded or not deterministic. znkr.io/diff was not
available from the module proxy. An update of any library could also choose differently among equally short
scripts, and so change hashes. The package therefore has its own Myers search, with limits in steps.

Of 20,000 random merges of texts with 3 to 14 distinct lines, `git merge-file` 2.39 merged 14,649 without a
conflict, and `union` gave the same bytes for all of them. The work was in the regions where git conflicts:

| attempt | failure | now |
|---|---|---|
| Both sides' whole regions, as `git merge-file --union` | Not built: it restores deleted lines and doubles a sorted list. | Only inserted lines are written. A list of distinct lines with a contended move is merged by identity, as before. |
| Write equal inserted lines once | Not built: two appended records lose a common last line. | A common run needs a unique line, or must be a side's whole insertion. |
| The same, across adjacent hunks | In a real GNSS log, two equal lines got the same edit from different sides, and one was lost. | Replacements of different lines are two edits. |
| Order hunks strictly by base position | 3,104 of 100,000 list merges differed from c79c3ca, which was not wrong in those examined: one side deleted an item and added another where the other side added one. | In a list, position decides between an insertion and a replacement only if that resembles the line it replaces. |
| Keep hunks whole | After one side added trailing spaces to every line, the other's edit moved to the top. | Similar lines are split off a hunk. |

One documented result changed on purpose: a line that both sides add at different positions appears twice, as in
git. Keeping one loses a setting that was added to two sections.

## Renames

A rename cannot be told from a deletion and an addition with certainty, and a wrong guess puts an edit in the wrong
row. So evidence has three levels, and only the highest carries edits: a key that spells the same number or date, or
a column that keeps most of its distinct values. Counting equal cells instead would equate `mV` and `V` columns of
mostly zeros. Weaker evidence can only cause a conflict, and only if the other side dropped the same name. The cost:
if both sides delete a row and one adds a row with the same values in its position, that now conflicts.

Inferring renames from the merge of earlier heads was wrong in both directions. One head's deletion beside another's
addition looked like a rename, and a real rename disappeared after most of its cells were edited. The fold now
remembers what each head did.

## Spreadsheet locales

Converting the other side's numbers was rejected, since `1.125` may be 1125. Refusing every rewritten table refuses
correct merges. A merge conflicts only if its result would mix notations. A first version took any change from commas
to semicolons as evidence of a decimal comma; the golden test found a correct merge that this refused, so the side
must also have turned a number such as `1.00` into `1`.

## Rows without a unique key

Matching by index misplaces edits after an insertion, and matching by diff turns edits of equal samples into
insertions. Rows are matched by index unless a diff needs strictly fewer edits. The property test then found 33 wrong
results in 2,000 merges by position. Those examined were sorted tables, whose moved rows now conflict, and rows that
replaced another at the same position, which by definition are edits.

## Many heads

A callback that picks left or right at each step cannot express "lab 11 wins" when two other labs meet first. A
decision is therefore a value for a location: one pass finds the conflicts, the preferred heads are inspected, and
another pass applies the decisions. An element whose deletion conflicts is kept during the first pass; otherwise later
heads' edits in it would be lost when the deletion is rejected.

## Checks

| check | result |
|---|---|
| 100,000 generated merges for each of four rules, against c79c3ca | The same bytes, except for 8 unions; in those examined, both sides added one line at different positions. |
| 24,305 restructured tables in which c79c3ca put every value in its row and column | 23,282 have the same bytes. 568 differ, in those examined because c79c3ca lost the order of renamed rows or columns. 454 now conflict on keys with and without leading zeros, and 1 on a column that both sides replaced. |
| Two edits in each of 647 pairs of a real file and a rule | All merge exactly. c79c3ca failed 303, of which 69 use a new setting. |
| Reverting each version in the real histories | All 123 that c79c3ca merged have the same bytes. |
| 139 resaved variants of a table, a JSON document, a text and a rules file, through the CLI | One misplaced line, listed above. |

## Cost

`bkv merge --dry-run` with one edit for each head, alternating, three runs each:

| case | c79c3ca | now |
|---|---|---|
| 1,000 rows by key, 30 heads | 0.08 to 0.09 s | 0.09 to 0.12 s |
| 490,000 rows by key | 2.4 to 2.6 s, 389 MB | 2.5 to 2.8 s, 392 MB |
| 490,000 lines in a union | 4.1 to 4.6 s, 387 MB | 1.6 to 1.8 s, 381 MB |
| 490,000 rows by position | no such rule | 6.1 to 7.3 s, 537 MB (4.7 s and 586 MB in an earlier run, which copied the row names) |

The worst cases at 490,000 rows, through the Go API: every key and date respelled takes 11 s; every row replaced on
both sides takes 23 s, against 3 s before, because all rows are searched for renames. Three unrelated random texts
reach the step limit after 8 s.
