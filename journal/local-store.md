# Local store: one manifest log over shared packs

## Problem

Every command is a short process, so the store's fixed costs are paid each time: a one-key commit has
11 ms and a read 5 ms, at any size, and 300 pushes start at once on a disk that is busy with syncs.
Several processes share a repository, and it must survive a kill, a power loss or a full disk anywhere.

On the test machine (32 AMD EPYC cores, ext4 on a virtual disk), `dd` measured 0.70 ms for a synced
4 KiB append and 0.23 ms for a synced overwrite; 1.6 to 1.9 GB/s for buffered writes with a final sync, and
0.9 to 1.0 GB/s with `O_DIRECT`. So the number of syncs decides a commit's time, and direct I/O would not help.

## Commit protocol

| option | syncs per commit | outcome |
|---|---|---|
| A file per ref and an index run per commit, each replaced by rename | at least 5 | not built: about 3.5 ms of syncs, and no atomic update of several refs |
| Two manifest files overwritten alternately | 2, one of them the cheaper overwrite | not built: damage to the newer file silently selects the older one |
| Small objects inside the manifest | 1 | not built: saves 0.7 ms, but every open would read those objects |
| **Sync the pack, then append one edit to a manifest log** | 2 | built: 1.4 ms from open to close |

A plain log has three gaps, which one unsynced 17-byte *confirmation* after each sync closes:

- Bit rot in an edit looks like a torn tail, and would drop every later commit. An invalid frame
  before a confirmation is now reported.
- A process killed between its append and its sync leaves visible objects that are not durable. A
  second process would skip writing them, and acknowledge. Flush now rewrites an unconfirmed manifest.
- After a failed sync, Linux may drop the dirty pages and let the next sync succeed, leaving a hole
  before later edits. Nobody appends to an unconfirmed manifest.

The same rewrite bounds the log, so recovery has no code of its own.

Unsynced side files are overwritten in place through two slots, because ext4 starts writing a file that
is renamed over another, and creating a file needs the journal. Files are opened with `O_NOATIME` for the same reason.
Neither was timed by itself; a test checks that a push's path makes no sync, file creation or rename.

## Write path

Each change by itself, three alternating runs of `go test -bench 'Import|TreeMerge' ./internal/store`, in seconds:

| version | 1M x 100 B | 50,000 x 37 KB | 50,000 node reads, 16,000 writes |
|---|---|---|---|
| one lock, held during the write system call (e8506b3), shared machine | 1.22, 1.12, 1.12 | 3.76, 3.12, 4.30 | 0.25, 0.29, 0.38 |
| write outside the append lock (49154c9), shared machine | 1.24, 1.19, 1.34 | 1.98, 1.82, 2.01 | 0.16, 0.18, 0.15 |
| the same, idle machine | 0.86, 0.88, 0.82 | 1.78, 1.57, 1.56 | 0.18, 0.17, 0.17 |
| small records batched per shard, striped read lock (b46aa77), idle machine | 0.39, 0.37, 0.39 | 1.71, 1.57, 1.58 | 0.18, 0.17, 0.18 |

Wrong guess: that the system call under the lock also limited small records. It did not; that version
took about 1.2 s on 1, 4 and 32 cores alike, and the profile showed the lock's own futex traffic. Batching and
the striped lock went in together and were not timed separately. The cost is that records of up to 1 KiB are
stored out of write order, within about 1 MiB.

The log limit started at 64 KiB, and 256 KiB for unsynced edits. Replay then took about a quarter of the profile
of the `get` and `push` benchmarks, so the limits are 32 and 64 KiB. A rewrite adds three syncs, once per 700 index entries or so.

## Index merges

Merging at a fixed size ratio lets a one-key commit start a merge of the whole index. A fixed budget per commit
lets runs accumulate without bound. The store uses both: a ratio of 3 within a budget, and 7 beyond it. In a model of
10,000 small runs on top of 40 million entries, a test checks that at most 1% of them exceed the budget, that there are never more than
32 runs, and that the large run is not rewritten. Such merges still happen inside a commit.

## What is left

The first lookup in each page of a mapped run costs a page fault and its share of `munmap`. With 40 million objects, on a
busy machine, 7 lookups took 0.9 ms and 60 took 4.7 ms, open and close included. Serving a process's first lookups with
`pread` should be cheaper, and has not been tried.

## Do the tests detect bugs?

The tests inject a kill, one I/O error or a full disk at each of about 460 file operations of a workload, and then a power loss.
Sixteen protections (each sync, each confirmation rule, the order of runs) were removed one at a time. The first version
of the tests missed five: a reader racing with a merge, the directory sync in `Init`, a stale committed length, and two
orderings of superseding records. Tests were added for them, and all sixteen are now detected.
