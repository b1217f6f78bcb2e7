# The history of a key without the history of the fleet

## The problem

`log --key`, `blame` and the log of a cell read every commit, and one tree path in each. All figures here are single runs in a new lazy clone, over OpenSSH at 40 ms and 100 Mbit/s, with a login of about 0.55 s and 8 KB.
The machine had a load of 60 to 300, so bytes are firm and seconds are upper bounds. I did not count round trips.

The pairs are those of `bkv-bench age --full-days 1`, from an uncommitted variant of the generator. It also writes two tables of 500 rows: one whenever lab 0 adds keys, and one in which each of four labs has a row.
*Year* is `--branches 40 --pushes 350000 --full-days 0`: 365 changes of the first table.

| | before, 199,366 pushes | after | before, 976,134 | after |
|---|---|---|---|---|
| `log --key`, 18; 71 changes | 77 s, 329 MB, 372 MiB | 0.9 s, 28 KB | over 300 s and 1,163 MB | 0.9 s, 53 KB |
| `blame` of the table of four labs | 52 s, 258 MB, 389 MiB | 2.8 s, 3.3 MB | over 150 s and 1,019 MB | 6.0 s, 8.1 MB |
| the same in *year* | 108 s, 567 MB, 406 MiB | 9.9 to 13 s, 28 to 40 MB | | |

The outputs are equal wherever the old program finished.

**Roofline.** A line of the log needs its commit, about 250 bytes with SFTP's overhead, in three dependent reads: 100 KB for 365 changes. *Year* takes 253 KB, since each change also reads an entry and an ancestry node.
`blame` needs each distinct value too, which is 1 MB in *year*. It takes 9 MB, of which 7 are tree nodes and their lookups by hash.

## Options

Only the last was built; the others were rejected by reasoning.

| option | result |
|---|---|
| A search along each chain by tree lookups | A change that is undone leaves both ends of a range equal. So every commit must be read, or something that was derived from it. |
| A filter of changed keys for each commit, as in git | About 50 bytes a commit, all read by each query: 50 MB at a million pushes. |
| The pusher lists its keys in the slice | No reads for maintenance, but 8 bytes a key in every push, and an upgraded history needs the comparison anyway. |
| A column of the ancestry segments | A segment's merge would rewrite 27 MB, or the number of segments would follow the age. It would also delay the index that merges need. |
| Entries without positions | Finding the uncovered ancestors needs the tips of all 600 chains: about 600 KB. |
| **An object index of terms, with ancestry positions as cursors** | Chosen: [keys.md](../docs/format/keys.md). It reuses the runs, their merges and their repair. |

Positions are not stable: of two concurrent steps the last wins, and a corrupt segment is rebuilt in another order. So each node has a digest of all earlier hashes, and a cursor has that digest.

## `blame` across merges

The writers do not suffice. A merge that keeps one of two concurrent values equals a parent, and still changes a cell. Finding those while indexing needs each merge's bases, and misses a side that has changed
a value and changed it back. So the reader finds them, from the parents of the run starts: 0.6 MB at a million pushes. Every other commit should have the value of its latest event, which is checked where it matters.
The local walk uses the same reduction, so both give one answer by construction. `TestBlameAndCellLogAgreeWithTheModel`, which knows no reduction, passed 1,200 seeds once.

One case differs from that model: a merge that drops a write against the three-way rule, and that is overruled before any checked commit. The log of the cell omits it, with or without an index.

**Wrong guesses.**

- I took a merge for an event only if no parent's event followed all others. One of 120 seeds then fell back to the walk, with equal answers. Taking every merge with two concurrent parents ended that; a step of a merge of three heads can conflict although the third follows both.
- I expected that splitting the comparison of 51 parents at common node boundaries would bound it. One leaf of a lab that never pulls spans the other labs' keys, so nothing split. The analysts' merges exceeded the node limit
  (133 at 199,366 pushes), and `log --key` did not end in 100 s. Dropping each item that both the merge and one parent lack left none.

## Each change's own gain

| change | before | after |
|---|---|---|
| the index, for `log --author lab/001 -n 10` | 38 s, 162 MB | 1.0 s, 133 KB |
| `revert --author` uses it | over 15 s and 102 MB | 1.1 s, 220 KB, for a period without changes |
| `log -n 10 A..B` lists the range from the ancestry index | 38 s, 170 MB | 1.2 s, 63 KB |
| `log --until -n 10` downloads the history in bulk, instead of one merge at a time | 416 KB in 40 s, unfinished | 36 s, 180 MB |
| `merge --exclude` uses the recent commits, and the index for an accepted base | over 25 s and 147 MB | 110 KB more than without `--exclude` |
| `blame` reads the parents' trees beside the writers', in *year* | 3.9 to 4.1 s | 3.5 s |
| `blame` compares versions on all cores, in *year* | 4.4 s | 4.2 s, which is within the noise |
| `push --tags` with 10,000 saved starts no goroutine for them; four runs with an agent | 0.28 to 0.35 s of CPU | 0.26 to 0.30 s |

## What maintenance pays

The index has 31 bytes for each written key, and a few entries for each commit: 44 MB beside an object index of 39 MB. Building both servers' indexes from nothing took 44 s at 199,366 pushes and 210 s at 976,134,
on local paths with 3 cores, in 220 MB. It read 8 and 5 KB for each push and server, mostly lookups in the object index. Most pushes of the generator change no key, so a real push costs more: I estimate 40 KB, with the
tree nodes of the push and of its parent. That is 2% of a standard push, but several times a small one. I did not measure its effect on a saturated server.

## The review

A reader that had not written the index found one wrong answer. A commit whose tree was unavailable got the entry `u` instead of its terms. Above 170,000 entries the index has several regions, and `u` lies in one of them.
If a run was lost and built again while the tree was unavailable, the term's region lacked the commit, and the older run superseded the new `u`. A lazy log then omitted the commit without an error
(`TestRebuildDuringAnUnavailableTreeOmitsNoCommit`). A mark in every region would need 2^24 entries at the greatest depth. So the index now stops before such a commit, and a commit's entries depend only on the commit.

Nothing else differed from a plain walk: 30 seeds of histories with merges, stale indexes, and random truncations and bit flips on both servers; and 2,000 seeds of the scan below against a model.

## Maintenance in bounded memory

A day of 600 labs at 199,366 pushes, both servers on local paths, 3 cores at a load of 40 to 150. Memory is the peak resident size, which the collector's limit of 200 MiB sets as long as the live heap is well below it.

| change | seconds; of CPU | MiB; live heap |
|---|---|---|
| before | 15.9; 38 | 311; 186 |
| a depth-first comparison with a linear removal of equal items; nodes beyond 16 MiB in a temporary file | 15.1; 29 | 214; 136 |
| one request for a slice's marker and header | 12.3; 28 | 216; 126 |
| 16 MiB of runs for each object index instead of 64, and 8 MiB of nodes | 11.8; 28 | 215 |
| old, and new, alternately three times | 14.5 to 15.9, and 9.7 to 11.4 | 281 to 300, and 212 to 214 |

The runs matter in a larger store: the first maintenance of 3,000 labs took 392 MiB before that step, and was not repeated. Their next day took 232 MiB and 94 s after it. Before the last two steps, 42% of the CPU time was in
file reads, and 19% in the comparison. Both servers compute the same terms. Sharing them would halve the rest, but one server's step would wait for the other's; not built.

With a watcher's buffers the day took 123 MiB, most of it in the object index. Smaller batches gave 49 MiB, in 27 s. **A wrong guess:** those batches seemed free, but each stores the links that remain, and a day of 3,000 labs
added over 168 MB to the catalog. Reading fewer earlier moves changed nothing. Taking further refs only while few links remain left 8 MB. That backlog still takes 127 MiB, in the ancestry segments.

## Prefixes and times

At 199,366 pushes, with equal output. At 990,200, four logs with times also equal those of the old walk.

| | before | after |
|---|---|---|
| `log --prefix LAB/ -n 10`, two labs | 58 and 84 s, 294 and 346 MB | 2.3 and 2.1 s, 216 and 170 KB |
| `log --since`, one day | 42 s, 203 MB | 3.6 s, 10 MB |
| `log --until -n 10`, a day and a week ago | 41 s, 203 MB | 1.4 s, 1.3 MB; 2.7 s, 12 MB |

**Prefixes.** A merge can differ from each parent in another key, and has no term then.

| option | result |
|---|---|
| A term for such merges | Exact for every history, but another format, and a comparison with each parent during maintenance. Not built. |
| Compare every merge | Exact, at an estimated 3 MB for each day that the output spans. Used where the events would exceed 8 MiB. |
| **The events of `blame`, with all keys of the prefix as one** | Chosen. It has the same checks and the same exception: a merge against the three-way rule that is overruled before a checked commit. |

An event's set of ancestors took a bit for each earlier event: 120 MB for five years of one lab, by calculation. It now stores the events that are *not* its ancestors, of which one lab has none.
I first used the directory of any prefix. `--prefix lab/007` then compared every merge under `lab/`, in 408 s, 2.3 GB and 3 GB of memory, so that needs few candidates now. Another cause was that `Diff` reads a whole level
before its first change. `tree.HasChange` descends into one subtree, which took `--prefix lab/ -n 10` from 26 s and 33 MB to 6.7 s and 8 MB.

**Times.** The dates in records are those of pushes, and say nothing exact about a commit with a wrong clock. The nodes of the ancestry index have each time, so the same function judges them, at 83 bytes instead of about 1,000.
Downloading consecutive commits by their links, instead of one lookup each, took a whole day from 9.5 s and 34 MB to 6.0 s and 24 MB. For the 4,100 commits of the last day it saved no bytes.

The roofline of `--until -n 10` is ten commits, about 30 KB. What stands in the way: any later commit can be dated too early, and any later merge is listed if a descendant's clock contradicts all its parents. A segment's manifest entry
bounds neither. With its lowest time and a flag for contradictions, the scan could skip it; that changes the format. Until then a year of 600 labs costs 430 MB, by extrapolation.

## `blame`, `du` and Python

A timeline of `blame` in *year*, 5.3 s: 1.2 s for the login, the key and the rules; 0.6 s for the index; 1.1 s for the parents' commits and 1.6 s for their trees, beside 1.9 s for the writers' trees; 0.8 s of parsing.

| change | before | after |
|---|---|---|
| read each writer's slice, which has its new nodes and the links to its parents | 5.3 s | 4.5 s |
| find the rule beside the history | 4.5 s | 3.6 s |
| other work on lookups by hash, and a lower load | 3.6 s | 3.0 to 3.1 s |
| Python holds prefetched small values, so an `open` is one request instead of two; 10,000 keys, three runs each | 6.1 to 6.6 s | 3.9 to 4.5 s |

Other changes of that time took `du lab/` from 21 s and 140 MB to 12 s and 84 MB, and a first `metrics` of 3,000 labs from 2.7 to 1.8 s. That still reads each record twice, once for the servers and once for the branches.

## Open

- **`blame` of four labs' table misses 3 s:** 9.5 s and 36 MB for 2,403 events. The roofline is about 2 s: the login, 0.6 s of index, and the values. In a profile, 5.9 s of CPU parsed each version several times,
  4.2 s of it to infer the header of a table without a rule. The check of 3,832 parents and the lookups take the bytes. Entries with the value and a fingerprint of the old one would remove those.
- **`du lab/` misses 2 s.** The leaves of 1.3 million keys are 52 MB, mostly hashes, which is 2.1 s on both links together before the login and any lookup. Only totals in the nodes, or an index of them, would avoid reading each.
- `-n 10` still reads the node of every writer, as an entry has no generation, and `--prefix` the run starts since the first writer: 0.2 and 0.7 MB at the two ages.
- Unlike an ancestry segment, a run is built once. A memory fault of the indexing machine can thus omit a commit from a lazy log.
- `push --tags` missed 0.3 s when this index was new: 0.46 to 0.50 s with an agent, and 0.85 to 1.2 s with a login. It reads, copies and encodes a state of 650 bytes for each tag.
