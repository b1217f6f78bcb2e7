# Healing 3,000 branches of small pushes

## Problem

3,000 labs make 100 small pushes a second, at 40 ms and 200 Mbit/s. A server that lacks 6 minutes of them should be in service after 60 s plus twice the copy's time (R6), and an empty one should be filled at half of the link (R7).
The [windows](bounded-healing.md), the [marks](marks.md) and the [fenced return](fenced-return.md) had met no such fleet. On a cluster, before these changes, R6 took 184 s with `repair`, and R7 645 s with the watchers, of which 365 followed the copy.

`bkv-bench heal-fleet` has that shape on one machine: 45,000 pushes, of which the backup lacks 30,000, and one watcher that heals over OpenSSH. The labs push to the servers' directories, so they use neither its link nor its lease.
Handing over the lease between watchers was therefore not measured.

## Where the time goes

One run each. "Before" ran at a load of 30 to 70, and "after" on an otherwise idle machine with 32 cores, so compare the counts. The fsyncs are from a build that counts them, in other runs.
A request takes one round trip, and a replace two. Up to 128 were in flight before, and 256 after.

| R6, by a watcher | before: s | requests | MB read | fsyncs | after: s | requests | MB read | fsyncs |
|---|---|---|---|---|---|---|---|---|
| admission, logins and the starts of steps | 12 | 2,700 | 7 | 14 | 4 | 260 | 0 | 2 |
| prepare | 28 | 22,600 | 36 | 141 | 9 | 15,400 | 33 | 35 |
| plan the refs, and read their moves | 22 | 29,500 | 66 | 32 | 7 | 12,800 | 44 | 26 |
| copy the slices | 34 | 53,500 | 259 | 21,600 | 18 | 22,800 | 246 | 9,700 |
| append the moves | 20 | 19,800 | 15 | 25,100 | 8 | 6,800 | 8 | 9,200 |
| compare the listings, and copy the pushes since | 173 | 323,000 | 637 | 11,200 | 16 | 31,700 | 77 | 6,100 |
| hash the newest uploads | 17 | 24,100 | 167 | 18 | 11 | 20,900 | 164 | 18 |
| check the refs, and sync the directories | 3 | 5,400 | 3 | 4,500 | 3 | 2,700 | 0 | 5,300 |
| the pass of the marks | 21 | 35,800 | 122 | 144 | 9 | 17,700 | 74 | 199 |
| fence the records | 3 | 9,500 | 6 | 6,000 | 3 | 9,300 | 1 | 6,000 |
| **in service after** | **332** | | | | **88** | | | |

| R7, by a watcher | before: s | requests | after: s | requests |
|---|---|---|---|---|
| admission, the starts of steps, and their other work | 56 | 56,000 | 6 | 300 |
| plan the refs, and read their moves | 26 | 38,300 | 7 | 16,300 |
| copy the slices | 35 | 76,300 | 26 | 24,000 |
| append the moves | 20 | 28,700 | 11 | 7,500 |
| compare the listings, and copy the pushes since | 169 | 347,000 | 14 | 26,600 |
| the marks, and the fences | 20 | 32,000 | 9 | 18,500 |
| **in service after** | **325** | | **71** | |

**The limit.** R6 lacks 240 MB, which take the link 10 s, so its target is 80 s. `repair --quick` took 61 s, with 192 MiB, and the watcher misses it by 8 s. R7 has 345 MB, or 14 s.
Its copy reaches 53% of the link, and the whole healing 22%: about 45 s are a cost of the refs, which a larger store does not raise. No larger store with 3,000 refs was run.

**Memory.** The watcher reached 62 and 66 MiB in these runs. With windows of 10,000 moves instead of 16,000, and the limits below, R7 then took 65 s and 61 MiB, at a load of about 50.

**What waits for what.** The watcher used 255 s of CPU before, and 72 s after, on two threads. So it is still about as busy as the link.
Every healing ended, since the goals bound the catch-up. But the comparison also copies the pushes since then, so each second before it adds work to it.

## Changes

| change | gain |
|---|---|
| A slice that no listed file of a stale member covers is copied without a search, which took 12 requests. A window also copies the adjacent slices of each ref that it takes. A run is read in one request | R6 332 to 173 s. The comparison 323,000 to 62,000 requests. The fsyncs of the copy 47,000 to 22,000 |
| The watcher's memory limit follows its live heap, up to 48 MiB. Batches grow fourfold on a fast link, with 256 requests in flight. A pack that ends with a copy is not hashed as a short one. A scan near the end of a record needs no search | R6 173 to 84 s. The collector's background marking fell from 59% of the CPU time to 30%, and the comparison's reads from 410 to 72 MB. These were not timed separately |
| The moves of the oldest refs are read until they fill a range file | R7: 12,000 to 5,100 requests for the moves, and 28,000 to 24,200 fsyncs. No time was gained at 15 moves a ref |
| A run waits for memory only after its checks of the target | With pushes of 0.9 MB at 150 ms, a window's steady rate went from about 6.5 to 8.3 MB/s, with 12 MiB of buffers. They now have 10 MiB |
| The comparison keeps its pacer, and its background steps last 60 s | not timed by itself |
| A listing replaces the stat of a record, and one read serves the witness and the mark | For each ref and server, `verify --quick` and a due pass of `maintain` send one request instead of three and two. A test counts that with 24 refs |

A move that is read ahead is appended only if it links to nothing but its predecessor. Any other waits for its turn in the order of time, with its slice already copied, so no walk leaves the window.

## What failed, and what was not built

- I expected the round trips of the catch-up to dominate. More than half was the comparison, and most of the CPU time was the garbage collector: the limit of 32 MiB includes the stacks, so a live heap of 25 MiB left no room.
- I blamed the SSH window for 5 MB/s at 150 ms. A timeline showed six runs of 2 MiB moving in a convoy, each holding its memory for about ten round trips. A whole fill at 150 ms still averages below half of a link of 100 Mbit/s, since each window and step drains the pipeline.
- **Skipping the pushes since the catch-up** would save most of the comparison. But a new move can name an old slice, and a member can lose a copy during its return. No stored fact tells those cases apart, so they are still copied.
- The fence receipt and a stale member's notes could do without their fsyncs, which are 6,000 of 37,000. One SFTP process runs all fsyncs in turn, so that matters on a disk that takes milliseconds. It needs the models first.
- The markers of a pack could come from its index file. That file is unsynced, and can have a rival slice.
