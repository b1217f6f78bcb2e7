# From commit to saved in a busy watcher

## Problem

570 watchers on separate machines at 40 ms made 246 commits a second at Zipf rates. Commit to saved took 0.55 s at p50 and
1.22 s at p99, although a lone sync took 0.15 s. With connection faults the p99 was **32.5 s**. A commit that just misses a sync
waits for two syncs of three round trips, so the floor of a busy lab's p99 is 0.24 s plus fsyncs.

The figures below are from `bkv-bench watchers` at 40 ms, on one 32-core machine with a load of 100 to 150. The builds of
a table ran at the same time with the same seeds. Each figure is one run.

## Without faults

12 watchers, 35 commits a second, 25 s. Each row adds one change to the row above; the second also has the
standby change below, which does nothing without faults.

| | p50, s | p99, s | watcher CPU, ms a sync | server CPU, ms a sync |
|---|---|---|---|---|
| d3f6d9a | 0.87, 0.72, 0.83 | 1.48, 1.19, 1.50 | 35, 38, 41 | 9.9, 10.2, 10.5 |
| Reload the commit graph before each transfer | 0.23, 0.18, 0.21 | 0.47, 0.38, 0.60 | 24, 25, 27 | 5.8, 5.6, 5.9 |
| Start a slice's buffer at 256 KiB, not 5 MiB | 0.21, 0.17, 0.20 | 0.39, 0.32, 0.69 | 20, 21, 21 | 5.5, 5.5, 5.8 |

The first guesses were a pull, maintenance and a long tail of the record. A trace of the requests showed another cause. A process
reloaded the graph only when it added a commit itself, which a watcher that only pushes never does. Its own previous head then counted as
unknown, so each sync read all slices since the watcher's start from both servers, and uploaded afterwards.

With only that reload, 600 watchers on separate machines at 299 commits a second took 0.16 s at p50 and 0.32 s at p99, and 1.06 s at
p99 with a fault in 4.7% of the syncs (40 s, one run each).

## With faults

The workload drew a fault for each commit. The busiest labs therefore lost one or two connections a second, also within one sync.
Each replacement gives the next connection four times the wait of the last, which would explain the syncs of 40 s; they were
not traced. That rule stays: it keeps a slow link from replacing connections for ever, and it ends with the sync. The workload now
draws once for each sync.

The product contributed too. The agent looked for a missing standby every two seconds, and skipped that during a transfer,
which in a busy watcher is nearly always. 5 watchers, 45 commits a second, 40 s, with a fault in 4.1 to 4.2% of the syncs:

| the standby is opened | p99, s | p50 of a faulted sync's oldest commit, s |
|---|---|---|
| by the periodic check | 1.14, 1.13 | 0.91, 0.78 |
| **when a lease ends** | 0.64, 0.66 | 0.44, 0.42 |

## Not adopted: more checkpoints

On a busy remote one maintenance step in 16 runs. With about four steps a second instead, the tail that a sync read from each
server fell from 99 to 32 KB, and its p99 from 278 to 87 KB (50 watchers, 150 commits a second, one run each). The load differed too much to compare
times. The eight kept checkpoints then last two seconds, so a push in a large storm could lose its checkpoint between two round trips.
[overload.md](overload.md) later adopted that rate, and keeps checkpoints by age.
