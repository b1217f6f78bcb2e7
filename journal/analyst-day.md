# Where an analyst's day goes

## The problem

G2 allows 2.5 s and 3 MB for a clone, a merge of 50 labs and a push, and 1.5 s for the next day's. I logged the start, end and size of each SFTP batch, over OpenSSH at 40 ms and 100 Mbit/s, on the pair of
199,366 pushes. *Trips* is the longest sequence of requests that do not overlap. *Idle* is the time between the first and the last request in which none was in flight. The machine's load was 60 to 150,
so trips and bytes are firm, and seconds are not.

| before | s | logins | trips | MB | CPU s | idle s | the least: trips | MB | s |
|---|---|---|---|---|---|---|---|---|---|
| clone | 1.41 | 1 | 17 | 2.9 | 0.38 | 0.02 | 7 | 1.2 | 0.8 |
| merge | 4.11 | 1 | 64: about 16 of ancestry, 17 for commits, 31 for nodes | 2.9 | 1.12 | 0.28 | 29 | 1.8 | 1.8 |
| push | 1.83 | 2 | 18, of which 14 for nodes | 0.1 | 0.13 | 0.48 | 3 | | 0.6 |
| next day's fetch | 2.39 | 1 | 38: 12 for records, about 22 to prove the fast-forwards | 6.4 | 0.83 | 0.05 | 6 | 1.8 | 0.8 |
| its merge | 6.11 | 1 | 98 | 7.7 | 2.16 | 0.75 | 29 | 3.5 | 1.9 |
| its push | 1.39 | 2 | 9 | | 0.12 | 0.46 | 3 | | 0.6 |

**The roofline** in the last columns is reasoned, for the bytes of format 3. A login takes 0.45 s. A lookup by hash takes three trips: a directory slot, a bucket and the record. A merge needs one for the ends of its runs,
and one for each of five levels, after 11 trips of ancestry. That gives 3.2 s on the first day and 3.3 s on the next, or 1.8 and 1.9 s without any login. **So both targets are below what format 3 allows.**
They need an object index that answers in one trip, and the locations of a node's children in its slice.

## Round trips and bytes

The rows that share a cell were measured together, and the log attributes their parts. All merges kept their hashes.

| change | gain |
|---|---|
| A glob reads a record from the offset of its last note, or 896 bytes before its listed end. It had read 1.5 KB from the known entry, and then the end | records of the fetch: 3.8 to 0.65 MB, and half the requests; of the clone: 2.0 to 1.2 MB |
| 512 records and directories in flight over SFTP, instead of 128 | clone: 17 to 13 trips; records of the fetch, with the row above: 12 to 4 |
| The fetch's proof shares its downloader, which has the links to the unindexed parents | 6 trips |
| A push downloads on its own connections, and sends no early upload if counting that needs a download | 0.4 s. The first part alone gained nothing: the download logged in to one server, and round trip 1 then to the other |
| Hashes with a known slice and the others are looked up concurrently, without samples | one trip on each level, and 5 to 8 for the commits |
| The bases are downloaded beside the ancestry queries, and the version is chosen without the commits of inner bases | about 7 trips |
| The index keeps 1,024 requests in flight over SFTP, and so coalesces only across 512 bytes | second merge: index 3.1 to 1.9 MB, and 2 to 3 trips on each level. With the two rows above: 64 to 44 trips, and 98 to 63 |
| The search of unindexed slices starts with all links of the visited heads, and reads no record for them | second merge at 990,200 pushes: 68 to 58 trips, 3.95 to 3.5 MB |

Old and new alternating, three runs each:

| pushes | day | before | after |
|---|---|---|---|
| 199,366 | first | 7.7, 7.7, 7.2 s; 5.8 MB | 6.4, 5.7, 5.8 s; 5.0 MB |
| | next | 11.2, 10.2, 10.0 s; 14.2 MB | 7.3, 7.0, 7.0 s; 9.9 MB |
| 990,200 | first | 7.3, 7.4, 7.4 s; 5.9 MB | 5.7, 5.7, 5.4 s; 5.2 MB |
| | next | 9.5, 9.6, 9.6 s; 10.6 MB | 6.9, 6.7, 6.3 s; 6.6 MB |

| option | outcome |
|---|---|
| Prefetch the edges of every subtree that a span postpones, to save the last three waves of nodes | **Failed.** Most were not needed: 5.3 instead of 2.7 MB, and 32 MB on the next day, where batches above 1,024 hashes read whole runs. |
| Prefetch the root of each head for the push | **A wrong guess.** The nodes that the push lacks are no roots. |
| Let the push's walk skip the parents' absent nodes | Not built. It would save 14 trips, but the order of an upload would depend on what is local, and a resumed upload needs the same order. |
| Take a fast-forward as proven if the known entry is still in the record | Not built. It would save about 16 trips and 1.2 MB of the fetch, but a repair can move a ref back, and only the entries in between show that. |

What remains above the roofline: about 10 to 15 trips of ancestry in each merge, three waves for subtrees that lie inside a leaf of the other side, and the two rows that were not built.

**The pull of 264 KB** has 110 KB of commits and nodes, 55 KB of object index, 61 KB of ancestry from both servers, and 22 KB of records, mostly for a short history that stays deferred anyway. No single part would bring it to 200 KB.

**The dry run in 278 MiB** did not recur with that command. One on another analyst's branch, with 252,735 changes, took 228 MiB for a live heap of about 50: the collector ran at 400% up to 400 MiB.
`merge` and `pull` now have the limit of a push, and it takes 194 MiB. A local merge of a million keys took 0.30 to 0.41 s before, and 0.26 to 0.39 s after, in ten runs each.

**`push --tags`** takes two trips, and 0.2 s of CPU to decode and encode a state of 6.7 MB. Sizing the buffer gave 0.30 to 0.36 instead of 0.31 to 0.42 s. The rest needs a state that is not read whole.

## The CPU time of many heads

`BenchmarkDailyMerge`, in CPU seconds from single profiles. Each row adds to those above it.

| change | 600 labs | 150 labs with a table |
|---|---|---|
| before; decoding nodes was half of it | 9.3 | 28 |
| A cache of decoded inner nodes. The check of the first head's edits tries the merged base after two of its bases, instead of a table merge for each | 6.3 | 16 |
| The checks compare three trees, instead of building a merge and comparing that. The writes of a merge of many parents come from `ListChangedKeys`. The base of a pair of heads is computed for one key, without its tree | 4.0 | 7.0 |
| The cache has leaves too, but only for three or more heads. One pass finds the bases of all heads against the first | 2.1 | 5.3 |

Alternating, the merges took 4.2, 4.5 and 4.3 s before and 1.9, 1.5 and 1.9 s after; with the table 26, 25 and 24 s, and 4.7, 4.9 and 5.2 s. The first is now spread over many parts. In the second,
2 s of table merges replay the edits one after another, and each parses three whole tables.

**A mistake:** the items of a cached node are shared. A concurrent change made `ListChangedKeys` modify its items, and the two together gave corrupt trees in 0cce88f9, until the next change of `tree`.
A run of some merge tests that compared each cache hit with a fresh decoding then found no other writer.

## A missed conflict

`TestVersion2MatchesItsModel -first-seed 50271` fails, also before these changes, in one of about 270 new histories. Key `k2` is 0, and a run writes 1 and then 0 again, while a concurrent resolution chooses 1.
Two merges of the same commits then have 0 and 1. The model's [provenance check](merge-provenance.md) makes their merge a conflict. The code finds its candidates in the net changes of runs, which have none, and takes 0.
Comparing every base with the base tree would find it, at the cost of the steps times the bases. That is not built: [the cause was in an earlier merge](merge-provenance.md#a-write-inside-a-run), and is fixed.

## Beside git

A copy of the generator also wrote each commit, with its parents and added keys, to `git fast-import`. The server had `repack -adb` and a commit graph, again before the next day's fetch; without that second repack,
the two fetches took 60 and 29 s. The client used `curve25519-sha256` and `aes128-gcm`, and no rename detection. It merged the independent heads in turn, with `merge-tree --write-tree` and `commit-tree`.
The lab's fetch of `main` started from the analyst's clone of the day before. The import took 10 minutes, so the pair of a million pushes was not converted. [performance.md](../docs/performance.md#beside-git) has the figures.
