# The file server and its client

## Problem

Hundreds of processes connect at once, and each makes a few synced writes. The server must not be what a benchmark measures,
and its client must never apply an append twice.

## Client

`http.Transport` resends a GET when a reused connection closes, may read a request body after `RoundTrip` has returned, and runs two goroutines
per connection. The first would hide injected faults from the request counters, and the second breaks the transport contract.
With HTTP/2, one reset would fail every request in flight. So the client keeps its own pool of HTTP/1.1 connections,
writes each request with one `writev`, and parses responses with `http.ReadResponse`. These alternatives were rejected on behavior and not timed.
A serial 200-byte read takes 120 to 138 µs and 69 allocations, both sides together.

## Where a burst's time goes

`go test ./internal/fileserver -run '^$' -bench 'Pushes/^300$' -benchtime 1x`: 300 clients in one process, each with 13 requests in 7 dependent
steps of 40 ms (0.28 s) and a 700 KB append. Idle virtual machine, 32 AMD EPYC cores, ext4 without a journal, with the root in unused block groups; at least 4 runs each.

| variant | seconds |
|---|---|
| as shipped: at most 256 concurrent fsyncs | 0.66 to 0.73 |
| at most 32 | 0.65 to 0.71 |
| at most 4,096 | 0.68 to 0.70 |
| no directory syncs (unsafe) | 0.67 to 0.69 |
| no syncs at all (unsafe) | 0.57 to 0.64 |

With shared syncs, durability costs about 0.08 s. Most of the rest follows the 210 MB of data: on that machine, `dd` needs 0.61 to 0.64 s to write and sync as much to a new file.
The limit of 256 is there to bound threads, not for speed.

| change | result | kept |
|---|---|---|
| Growing the descriptor table at start | In a Go process, `dup` blocked for 16 to 48 ms at descriptors 256, 512, 1,024, 2,048 and 4,096 (shared machine). A new server paid that in its first burst. | yes |
| `GOGC=400` | User time of two bursts 1.6 to 2.0 s instead of 2.0 to 2.6 s; elapsed time unchanged | yes |
| At most two threads creating files in one directory (commit 2bad471) | 0.66 to 1.52 s with it, 0.72 to 1.46 s without | no |

The last was a wrong guess. A profile showed a third of all CPU time spinning on directory locks, but removing the spinners changed nothing.
The same profile showed why the lock was held so long: ext4 without a journal skips recently deleted inodes one by one (`recently_deleted`).
Runs that reuse the directory tree in which the previous run's files were just deleted take up to 1.5 s instead of 0.7 s.

## Bandwidth limit

A token bucket's burst would let a noticeable part of a 700 KB append pass for free, and one queue per client would make a size check wait for the upload that it checks.
Each transfer instead reserves 5 ms of the link at a time, an idle link earns no credit, and bodies of up to 16 KiB wait only for each other.
At 12.5 MB/s, reads measure 12.28 MB/s (700 KB) and 12.49 MB/s (12.5 MB), and synced appends 11.82 and 12.36 MB/s (shared machine).
