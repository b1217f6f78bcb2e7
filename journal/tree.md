# The tree: boundaries, node size and traversal

Timings are from a shared 32-core AMD EPYC machine under other load. Byte and request counts are exact.

## Problem

One node format has to serve a one-key commit (bytes written), a lazy `get` (about 3 round trips of
40 ms for each level) and a lazy merge (120 ms for each sequential request), and must give an equal
root for equal contents.

## Boundary rule

| option | outcome |
|---|---|
| The key's hash alone, plus a size limit | Chosen. An edit moves a boundary only if it adds or deletes a boundary key, so the nodes that an operation reads are predictable from their parents and can be prefetched. |
| A probability that grows with the node's size | Not built. Sizes vary less, but an insertion can move the next boundaries one after another, and each move is a sequential request. |

The cost of the choice is a geometric size distribution: the node that holds a random key is twice
the mean size. The limit of 512 items applies to about one node in 10 million for ordinary keys. With
keys chosen to avoid every boundary, nodes stay bounded and roots stay canonical, but an insertion
rewrites the leaves up to the next boundary key, with reads that are not prefetched.

Internal nodes record each child's first key as well as its last. A child can then be validated
without knowing its neighbours, and a subtree that lies between two keys of the other trees is taken
over without a read.

## Fanout

`BenchmarkTree` with `fanoutBits` from 4 to 7, 13-byte sequential keys, objects in memory. A one-key
commit reads and rewrites one path. The merge has 50,000 scattered edits a side in 1M keys, and starts
with no node downloaded.

| mean fanout | path at 1M keys | path at 40M keys | merge: read | merge: requests | merge: time |
|---|---|---|---|---|---|
| 16 | 5.4 kB, 6 levels | 7.2 kB, 7 levels | 66 MB | 19 | 286 ms |
| **32** | 7.9 kB, 5 levels | 11.8 kB, 6 levels | 87 MB | 14 | 207 ms |
| 64 | 13.0 kB, 4 levels | 17.1 kB, 5 levels | 100 MB | 9 | 145 ms |
| 128 | 20.7 kB, 3 levels | 35.3 kB, 4 levels | 106 MB | 6 | 120 ms |

At 32, a lazy `get` at 40M keys needs an estimated 6 x 120 ms of its 1.5 s budget. 64 would save one
level, but adds 45 to 65% to the nodes of every small commit, which are stored forever. 16 spends
another level of that budget, and doubles the number of objects in every index.

## Traversal

`Scan`, `Diff`, `Apply` and `Merge` share one traversal. Its task is a key range with at most one item
of each tree. Tasks are expanded breadth-first in batches of up to 4,096, with one `Prefetch` call a
batch, and depth-first across batches, which bounds memory. Grouping overlapping nodes into one task
was rejected on paper: trees with interleaved keys overlap from end to end, so one task is unbounded.

A subtree strictly inside another item's key range is expanded last. Merging two runs of 50,000 keys
under separate prefixes then reads 18 nodes, of the more than 3,000 that the sides added.

Workers write the leaves, and one goroutine assembles the upper levels.

| change | effect by itself |
|---|---|
| A pipeline of task groups instead of a barrier every 256 tasks, and one span for a run of reused items | scattered merge in memory: 182 to 221 ms before, 170 ms after; within the noise |
| Pooled key buffers for leaves, reads selected on the workers, no builder queue until an item needs a read | scattered merge on the store, three alternating runs: 320, 246, 273 ms before; 241, 219, 221 ms after. `Scan` did not change |
| `Apply` takes over runs of unedited children as slices, and the builder's levels are pooled | one-key `Apply` in memory, three alternating runs: 137, 125, 137 us before; 89, 87, 98 us after |
| Prefetching every head's differences before merging many heads | 50 heads take 5 to 7 requests. Without it, 300 heads take 993. `PrefetchMerges` has since replaced it: see [merge.md](merge.md) |

Wrong guess: decoding was expected to limit the merge. It is a quarter of the CPU time. One core takes
1.0 s and four take 0.41 s, but more gain little: an execution trace shows workers waiting for garbage
collections of a small heap, and for the store's append lock. A first `Scan` figure of 450 ms in memory
was mostly `testing.T.Helper` in the benchmark's own loop; it is 94 ms without it.

## Large values

A value of up to 256 KiB is one blob, so typical 37 KB values need no chunk list. Chunks are at least
64 KiB with a mean of 96 KiB, so the rolling hash skips two thirds of the input. Reading and chunking
run on one goroutine, at 1.4 GB/s with hashing in parallel and no storage.

`WalkAdded` reads all chunk lists of a replaced large value, not only the changed ones. They are
0.04% of its size, and this keeps the walk correct when the two list trees differ in depth.

The first 1 GB write peaked at 600 MiB of heap although the pipeline holds 12 MiB: every zstd encoder
kept a history sized for its default window. With a 256 KiB window and the encoder's low-memory option
the peak is about 100 MiB, at the same speed.
