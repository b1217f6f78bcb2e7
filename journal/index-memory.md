# Indexing within the memory of a watcher

## Problem

Any watcher may get the lease and build the indexes, so another lab's push decided its memory ([GU1](bugs/0.5/GU1-large-push-exhausts-another-watcher.md)).

## Options

- **Leave a large push to `maintain`.** Both indexes are sequential, so one such push would stop them until an operator acts, and `maintain` needed a bound as well. Not built.
- **Mark a commit with many terms as unlisted.** Each lab's first import would be a candidate of every query. The entries of a commit would also differ between releases, whose runs a lookup can combine. A limit of 2^23 terms had that effect too, and was removed ([RI1](bugs/0.5/RI1-repaired-key-index-omits-a-commit.md)).
- **Bound every structure, and use temporary files for the rest.** This won, and a watcher can index any push.

## The parts

| part | bound |
|---|---|
| downloaded objects | `spillFile`, a hash table in a file. The overlay's entry for each object had cost about as much memory as a commit |
| commits of a segment | `ancestry.Queue` walks from the heads, keeps only a frontier after each limit, and adds the oldest first |
| terms of a commit | a temporary file above 256 KiB. `Index.AddFrom` reads it once for each run |
| moves | `moveQueue` holds about ten short entries for each ref |
| merges | a watcher runs one at a time, for both servers |

Peak anonymous memory in MiB, on local paths, one run each. The figures before are those of the report.

| case | watcher before | after | `maintain` after |
|---|---|---|---|
| a push of 50,000 commits | 122 to 152 | 40 | |
| 60,000 files | about 200 | 49 | 120 |
| 240,000 files in one commit | about 400 | 54 | 210 |
| 1,000 messages of 64 KB | about 400 | 53 | 166 |
| a day of 3,000 labs | 127 | 42 | |
| 480,000 commits in 50 pushes | | | 193, from about 2,000 |
| 8 million keys in 120 pushes | | | 196 |

## What failed

- The first queue walked from all heads at once. For 15 pushes of one branch, each frontier then repeated the walk of the last: 144,000 commits were not indexed after 20 s. It now halves the heads first, and they take 10 s.
- A step with time for one segment makes a new plan each time. If its first heads were indexed already, it wrote the same segment for ever. The simulation found that. A segment now adds a commit, or advances the stored state.
- With batches of 400,000 objects and four runs in memory, on both servers at once, `maintain` took 257 MiB for 8 million keys. They now have 250,000 and two. The other rows precede that change.
- `moveQueue` first held a whole target for each entry: 20 MB for 3,000 labs.

## What remains

The frontiers are not stored. A step that continues a long push therefore downloads and walks its commits again, and that takes time in proportion to the push.

## Linear in the keys

Each tree node of a large upload cost a lookup. The key index now reads the nodes of the first large uploads of a batch in bulk, with their parts, up to 64 MiB. A larger upload still costs lookups.
The stores have pushes of 16,667 keys, and are a pair on local paths. Each figure is one run of `maintain`.

| case | requests | CPU s | MiB |
|---|---|---|---|
| the key index of 8 million keys, before | 151,000 | 48 | 187 |
| with the bulk read | 24,000 | 49 | 198 |
| all indexes of 40 million keys, with the bulk read: 215 s on an idle machine | 4.4 million | 835 | 219 |
| all indexes of 18 million keys, with the bulk read | 598,000 | | |
| and with the two changes below | 171,000 | 222 | 198 |

The run with 40 million showed a second square, in the object index. A batch ends after about 15 such pushes, but looked up every remaining slice first. And one merge step for each batch
fell behind, so each lookup read 36 runs and more. A batch now looks up little more than the last one used, and `maintain` merges first above 16 runs.
The first change alone left over 300,000 requests, with a floor of 64 slices that it has since lost. 40 million keys were not run again.
With batches of three pushes, `TestIndexingOfLargePushesReadsEachSliceAFewTimes` counts 371 reads for 60 pushes, against 870 without the first change. `TestMaintenanceMergesBeforeItExceedsTheLimitOfRuns` covers the second.
