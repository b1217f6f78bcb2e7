# Pulls and lazy reads on a large remote

## Problem

A pull must cost the same after a million pushes, and a lazy clone must merge without downloading much.
`bkv-bench age` built pairs with 400,000, 4 million and 40 million objects, and `pull`, `lazy` and `transfer`
measured them. Times are on the standard link and a shared 32-core machine with a load average of 20 to 130.
Each is one run unless it says otherwise, so bytes and requests are the firmer figures.

Full pulls were flat from the start: 4 to 7 round trips and at most 21 KiB of index at every size. Everything
below concerns lazy clones.

## History

A lazy clone read one header and one commit range for each push.

| option | result |
|---|---|
| Merge without the whole history | Rejected on paper. The search for a merge base descends to the lowest generation of any head, so one slow lab makes it read nearly everything. It is kept for two heads whose base is already local. |
| Upkeep appends all commits to one derived file | Rejected on paper. It is the fewest requests, but a reader of one branch gains nothing, and one lost append sends every later commit back to the walk. |
| **Headers carry copies of the last 1, 4, 16 or 64 pushes' commits** | Chosen. It is immutable, and per branch. It adds about 200 bytes a push, and at most 9 KiB to a full pull. |

| case | before | after |
|---|---|---|
| lazy clone of 600 branches, 10,000 pushes | 11.3 s, 15,314 requests, 12.2 MiB | 1.4 s, 3,204 requests, 1.7 MiB |
| daily fetch of 1,200 pushes | 3.2 s, 2,590 requests | 0.9 s, 297 requests |
| first merge, with a history of 100,000 pushes (includes the lookup changes) | 140 s, 177,791 requests | 7.6 s, 10,362 requests |

The limit for deferring a history was 128 slices a branch, so a clone of 600 long branches read 74 MiB in 26 s and
then deferred anyway. A limit in bytes, known from the links before each round, reads 0.4 MiB in 1.0 s.

Skip links defeated the stop at a known head when history was deferred: they lead past it, to commits that the
graph does not have. Such a walk now follows only required links, and takes up to 4 more round trips.

Adding a million commits to the graph in batches, oldest first, took the peak of the first merge from 1,188 to 393 MiB.

## One key

A lazy clone and `get` at 40 million objects, 40 keys each, run side by side, with one change removed at a time:

| build | median | worst |
|---|---|---|
| all changes | 1.05 s | 1.29 s |
| the manifest's cursor verified before the first lookup | 1.11 s | 1.30 s |
| the object read only after every run has answered | 1.15 s | 1.43 s |
| no read-ahead of 16 KiB | 1.16 s | 1.31 s |

Guessing a key's position in a run would save the directory read, but needs about 15 KB from each large run:
490 KB for one `get`. Rejected on paper.

## Many keys

Each batch of 4,096 nodes read the whole 42 MB index again. The rows add up, for the merge of two lines of 50,000
commits on a million keys:

| change | the clone holds its own side | it holds neither |
|---|---|---|
| start | 21.5 s, 157 MiB | 46.1 s, 611 MiB |
| cache a run once searching it has cost its size; 256 requests in flight; gaps of 2 KiB, not 8 | 17.5 s, 158 MiB | 24.4 s, 265 MiB |
| split between the servers by hash; index a large push in one step; count a large batch 4 times | 9.3 s, 105 MiB | 14.2 s, 210 MiB |
| count from 32 keys on, and only those that no cached run answered | 7.9 s, 84 MiB | 16.2 s, 209 MiB |
| prefetch the next batch while one is expanded | 6.5, 7.1, 7.2 s | 12.7, 12.6, 14.9 s |

The second row gained little because upkeep had indexed only 400,000 objects of each push, and the rest were searched
table by table. With neither side, 209 MiB take 8.8 s on two links; the rest is the commits, the upper levels, and
the wait for the index before the first leaves.

For the daily merge of 50 labs, the first two steps took the merge from 18.9 to 2.3 s at 4 million objects. At 40 million it took
2.0 and 2.4 s, in six levels of three stages that each wait for a retry. Reading each object as it is located did not help there by
itself, since I had also made runs count sooner, and 6 MB were cached for the last 50 keys. With the fourth step it takes 1.5 to 1.8 s.

## A range of keys

`fetch --prefix` of 58,000 small values at 40 million objects, which are 3.3 MB:

| option | time | index and unused bytes | requests |
|---|---|---|---|
| look up every value | 16.4 s | 213 MB | 71,933 |
| look up every 32nd and read ahead | 28.7 s | 260 MB | 50,533 |
| the same, continuing past the marker between slices, and guessing about caching only up to 48 MiB | 8.6 s | 62 MB | 20,177 |

I expected the second to win. Its read-ahead stopped at the end of each push, and its many small batches looked like a reason to
cache 125 MB of runs. The first row has that guess too. A full clone of that branch takes 2.3 s, so this is still the weakest case.

## Found on the way

- A side file never shrank. After a clone of a million pushes, every command read 54 MB of old resume state.
- A rebuild of the index kept every entry of the length record in memory, and the collector ran without pause: 231 s, then 65 s.
- Equal servers sometimes took 0.5 to 8 MB to compare. I blamed unfinished merges, but two clients had indexed overlapping intervals,
  whose entries count twice in the digests. Such runs are now merged at once: 1 of 10 runs above 64 KiB before, none of 30 after.
- A slice that an entry named, but that was rolled back, was reported as damage. The simulation found it once in 20,000 seeds.

## Not done

- Without any checkpoint, a command replays the record in memory: 7 s and 1.5 GB for a million pushes, until the next push writes one.
  Folding old entries away would leave the positions that later entries quote unchecked.
- A full clone holds about 200 bytes for each push, so it passes 512 MiB at about 2 million.

## 400 million objects, on paper

| cost | 40 million | 400 million |
|---|---|---|
| pull | 21 KiB of index | about 2 KiB more: longer skip lists and a larger checkpoint root |
| lazy clone and `get` | 200 KiB, 23 round trips | about 280 KiB and 25: a manifest of 50 KB, and 0.7 more levels |
| equal servers | 22 KiB | about 110 KiB, nearly all the two manifests, which would need splitting |
| index on each server | 1 GB | 10 GB; `bkv maintain` reads and rewrites all of it |
| the whole history | 119 MB | 1.2 GB, and more than 512 MiB of memory |
