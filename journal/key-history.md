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

## Open

- **`blame` misses 3 s:** 3.5 to 4.4 s for a year of one lab's changes. Of 3.7 s, 0.9 s were the login and the rules, 0.7 s the parents' commits, and 1.5 s the trees. Entries with the value and a fingerprint of the old one would remove both.
- `-n 10` still reads the node of every writer, as an entry has no generation: 26 and 42 KB for a key, 133 and 624 KB for an author.
- `--prefix` alone, `--until`, and `--since` without `-n` download the history. A merge can differ from each parent in another key, so a prefix needs more than the terms of its keys; and a merge's time follows from its descendants.
- `push --tags` misses 0.3 s: 0.46 to 0.50 s with an agent, and 0.85 to 1.2 s with a login. It reads, copies and encodes a state of 650 bytes for each tag.
- Unlike an ancestry segment, a run is built once. A memory fault of the indexing machine can thus omit a commit from a lazy log.
- The code has about 1,200 lines, where 700 were planned.
