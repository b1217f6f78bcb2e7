# Merging many heads, deterministically

Unless marked quiet, timings are from a shared 32-core AMD EPYC machine under heavy other load.
Node and request counts are exact.

## Problem

One commit has to join 2 to 300 heads, with a hash that depends only on the set of heads. Its cost has
to follow the overlap of the changes, also in a lazy clone where a sequential miss costs about 120 ms.

## Order of the heads

| option | outcome |
|---|---|
| Hash order | Not built. Labs that never pull `main` share only the first commit. If 25 of them precede `main`, then `main` has 25 bases against them, which must be merged first. |
| Diff every head against its base, and apply all changes at once | Not built. The diff of `main` against a lab's base is every other lab's data. |
| Most bases against the other heads first, then hash order | Chosen. `main` comes first, and each lab then has one base. It is still a function of the set. It costs one graph search for each head, which also finds the heads that are ancestors of others. |

The steps are sequential. 300 heads of 50 keys on 100,000 take 0.4 to 0.5 s on one core under their own
prefixes, and 1.4 to 2.5 s scattered; more cores do not help (`BenchmarkManyHeads`). A parallel
tournament is valid only for equal bases and no contended key, so it was not built.

## Rules after the fold

The fold only records contended keys, behind a sentinel. Their values are then prefetched in one batch
and merged in parallel. That also settles where default rules come from: the fold has already merged
the rules key. Reading it from "ours" would make the two directions differ, and requiring it to be equal
in all heads would break every merge on the day that it is added.

The rules digest is recorded only if a rule merged a key. Recording it always would make a lazy clone
download the rules for every merge, and would give two machines different hashes for a merge in which
their rules made no difference.

## Nested virtual bases

The first version merged whole bases recursively (the parent of daaf871). Two branches that keep merging
each other have two bases at every level, so every merge recursed to the first commit. Building such a
history for the benchmark was quadratic, which is how it was found.

| 1M keys, 415 earlier merges, dry run, 3 runs each | time |
|---|---|
| whole bases at every level | 767 to 888 ms |
| below the first level, only the keys in which the two trees differ | 65 to 88 ms |

Both give the same commit, and the model test runs both. At 400 earlier merges the real merge takes
127 to 163 ms, and git 2.56 15.6 to 16.7 s. A key on which every level disagrees still recurses fully.

## Prefetching for a lazy clone

`TestLazyMergeOfManyHeadsDownloadsLittle`: 50 labs of 4,000 keys each add 200 random keys a day under
their own prefixes, and never pull. Each day a new lazy clone merges them. Days 2 and 3:

| option | sequential requests | nodes |
|---|---|---|
| Every head's differences from its base (the parent of 3f56767) | 26, 25 | 11,114, 11,573 |
| Descend only where the endpoints of two trees' changes meet | 9, 17 | 966, 974 |
| The same, and into every item that a span divides | 9, 17 | 966, 974 |
| Endpoints between heads and against the first head, plus each head's real three-way descent | 9, 9 | 3,786, 3,912 |
| Endpoints between heads only, plus the three-way descent (chosen) | 8, 7 | 935, 944 |

The guess that divided items caused the remaining misses was wrong. The misses were interior nodes
inside a lab's prefix, which only the three-way descent predicts. A full clone skips the prefetch,
which in its first form was about half the CPU time of a 50-head merge.

## Intermediate objects

Intermediate trees stay in memory, up to 64 MiB, and only the final tree's nodes are stored. Finding
those with the walk that a push uses read base nodes of every head. Following the held nodes' own links
replaced it, and a merge of two heads now writes through after 4 MiB. On a quiet machine, alternating,
for 50,000 scattered commits a side on 1M keys, where only the second change applies: 251, 278, 290,
299, 380 and 397 ms before (972a109); 231, 232, 240, 255, 257 and 259 ms after (5dae936). The gain of the
first change was lost in noise.

## Tables

`encoding/csv` discards quoting, so rows are scanned as exact text, and split into cells only if they
differ. A rule must name its key columns: with "the first column" as a default, an edit to the first row
of a headerless table would be read as a renamed column. A 32 MiB table of 2.2 million rows took 1 GB
and 48 s, so a version is limited to 500,000 rows; at that limit a merge takes 412 MB and 4.7 s.

Taking a whole side of a table discards the other side's clean cells, so a resolution can instead prefer
a side in the conflicting cells only. [resolutions.md](resolutions.md) extends that to many heads.

## Many contended keys

Every key that two heads changed differently was held until the end, with its report. Capping only the
report would have left about 450 bytes a key, and repeating the fold for each range of keys is quadratic;
neither was built. Past 32 MiB the fold now forgets the keys. Its tree still marks them, so they are
streamed from there, joined with each head's difference from its base, and settled in batches. A smaller
merge takes the old path, and the model test requires the same hash from both.

Peak anonymous memory and time, one run each on a loaded machine. Most of the old time was presumably the
collector, running without pause above its 400 MiB limit.

| case | before | after |
|---|---|---|
| report of 600,000 conflicts, as JSON | 1,926 MiB, 22 s | 391 MiB, 3.7 s, the first 100,000 listed |
| report of 5 million conflicts | not run | 397 MiB, 19 s |
| 600,000 resolutions, to the same commit | 700 MiB, 25 s (a dry run) | 395 MiB, 6.1 s |

The resolutions themselves are still held in memory.

## Unrelated histories

Labs that clone an empty remote, or only their own new branch, have no common ancestor, and `merge
'origin/lab/*'` refused them as git does. The refusal guards against joining another data set, which a
remote could never shed. A clone cannot make that mistake with its own origin, so it now applies only to
other remotes and to local branches.
