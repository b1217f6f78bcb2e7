# The slowest pushes of a storm with faults

## Problem

300 warm standard pushes had a p99 of 9.5 and 9.7 s when one in twenty lost a connection, and of 1.9 and 2.2 s otherwise.
Unless stated otherwise, figures are from two 8-core servers and 20 clients of 4 cores at 40 ms, with `--packet-faults busiest`. The clients use BBR,
and the network has an MTU of 60,000 bytes. Each figure is one round's p99 in seconds. Machines differ between the runs, so
only alternating rounds show a small gain.

## The limit

`perf` on a server showed one thread that carries all of its traffic. It took 1.1 s for 260 MB, and 0.73 s on other machines
after pipelining. With the codec a server receives 195 MB, so the bytes take about 0.55 s. Starting 15 processes on
4 cores and three round trips add about 0.2 s. The limit is therefore near 0.75 s without faults. A connection that dies just
before its last byte adds 0.14 s to detect and four round trips to resend, or 0.3 s.

sshd used 8.0 CPU seconds for each server and round before pipelining, and 4.2 after it. That is 0.5 s on 8 cores.

## What each step gained

| step | with faults | slowest | without faults |
|---|---|---|---|
| e58a721 | 9.47, 9.73 | 10.1 | 1.90, 2.24 |
| [failure detector](failure-detection.md) with a standby | 2.11, 2.08, 2.02 | 2.72 | 2.08, 1.84, 1.68 |
| [three round trips](three-round-push.md) | 1.65, 1.49, 1.74 | 2.23 | 1.79, 1.35, 1.53 |
| racing the standby sooner | 1.50, 1.41, 1.28 | 2.68 | 1.41, 1.35, 1.28 |
| [columnar records](format-2.md), 25% fewer bytes; 285 of the pushes | 1.43, 1.26, 1.31, 1.30 | 2.84 | 1.13, 1.25, 1.23, 1.28 |
| a send window | 0.99, 0.91, 0.86, 1.10 | 1.60 | 0.98, 0.85, 0.74, 1.09 |

## The send window

After the codec the median was 0.8 s, but the p99 stayed at 1.3 s, with or without faults. About 80 of 300 pushes without a fault
replaced a connection, and `ss` showed up to 18% of a connection's bytes retransmitted.

I first blamed the early race against the standby. Alternating rounds disproved that: without it the p99 was 1.64, 1.57 and 1.79
against 1.25 and 1.59. Those connections really had stalled.

The clue was each run's first round, which had almost no retries and a p99 near 1.0 s, although it takes one more round trip. A new
connection starts with the server's small receive window. A kept one has 1.4 MB, and BBR does not restart slowly after an idle
period. So 300 pushes arrived as one burst, overflowed the queue, and waited for retransmission timeouts of 0.5 s.

Each row is one alternating run, with faults:

| candidate | p99 | compared with | p99 |
|---|---|---|---|
| 124 KiB, doubling in each round trip | 1.92, 1.19 | the same, growing by a quarter | 0.99, 1.25, 1.15 |
| two round trips at the stored rate, also for a resend (busy hosts) | 1.54, 1.38, 1.71 | no window | 1.19, 1.49, 1.53 |
| the same, but none for a resend | 1.02, 1.12, 1.54, 1.32 | no window | 1.35, 1.38, 1.78, 1.62 |
| two standbys, no window | 1.17, 1.32, 1.29 | one standby, no window | 1.17, 1.51, 1.38 |
| **128 KiB, none for a resend** | **0.99, 0.91, 0.86, 1.10** | two standbys, no window | 1.15, 1.18, 1.17, 1.25 |

In three of those rounds one machine started 0.5 s late: 1.02 and 1.62 in the third row, and 1.25 in the last.

The fixed window is kept. The one that follows the stored rate would spare a lone push, but a storm inflates the stored latency, and
it left about three times as many needless retries. The fixed window costs a lone standard push up to three round trips, and only
where TCP would have sent everything at once; cubic restarts more slowly than this after an idle period. Uploads of 1.5 MiB or more,
and those in parts, have no window. Neither rejected variant was committed: each is a few lines in `upload/window.go` or `agent/limits.go`.

Clients on cubic gave 1.48, 1.46 and 1.53 against BBR's 1.65, 1.49 and 1.74, in consecutive runs before the window. bkv leaves that choice
to the administrator, as BBR does better on lossy links.

## The last runs on separate machines

The window's run was the best of all. With e83d2fc and b8304f2, three other sets of machines gave medians of 1.08, 1.55 and 1.74 s
(docs/performance.md). Six other sets were running at the same time, and for part of it 768 cores of simulation. On the two slower
sets the floor took 1.2 s. I did not separate slower processors from shared hosts.

On one idle machine, the cold storm took 1.90, 1.86 and 2.30 s against 2.46, 2.36 and 2.32 s for f4ad647, in the faster of two rounds.

Open, and not profiled:

- The HTTP storm is 17% slower than e58a721's. The probable cause is that HTTP has no append that refuses to create a file, so the
  upload now waits one round trip for `format`. That is the price of never uploading to another repository.
- Watchers had a p99 of 0.32 s in a run of 40 s at a81da14, and 0.55 s in the final one of 10 minutes. At 800 commits a second they
  complete fewer syncs than at 300, so the overload feeds itself.
- 300 lazy clones of one branch needed over 3 minutes, the benchmark's check included, to complete their syncs after an outage.
- A run of 3,000 watchers failed because they were not ready in time: one machine was 84 s late after a lead of 110 s.

## One machine with a packet link

Later work had one 32-core machine, with the [packet link](../docs/benchmarks.md#links). At 2.5 Gbit/s, 197 MB take 0.63 s.
With the start and three round trips, the limit is 0.80 s without faults; the floor took 0.88 s. A black hole at the end of the storm adds
0.18 s until the standby has answered, and the resend 0.22 to 0.26 s, which gives 1.2 s for the slowest push.

Three faults of the benchmark hid that at first:

| fault | effect | fix |
|---|---|---|
| One forwarding thread woke for each packet. | 7 to 20% of packets over 5 ms late | batches of 0.5 ms on three threads: 3 to 9% |
| A fault was skipped if its push had ended. | 4 to 14 of 15 injected | another lab gets it |
| All labs shared one session, against one for each login of sshd. | the p99 of the upload's start was 0.6 to 1.2 s | a session for each: 0.2 to 0.3 s |

On an idle machine, three alternating runs of two rounds gave a p99 of 1.02 to 1.26 s with faults, and 1.14 to 1.55 s for the slowest push.
e58a721's slowest took 9.6 to 10.8 s, but its p99 is the fourth slowest: 9.4 and 9.5 s in two rounds, and 4.1 to 5.6 s in four.
That was a25c2cc, and the ratio of the medians was 4.7. The [same series at 5c44c6e](figures-of-formats-1-and-2.md#release-03-on-one-machine) gave 8.2,
only because e58a721 then exceeded 9 s in four rounds. The twelve rounds together give 7.7. That page's cold storm and syncs also ran
at 5c44c6e, its small pushes at d3a1ad4, and its field link at 161bb57.

**The window ends on an idle path,** once a write is answered within 1.5 round trips of the login. A lone warm push took 0.20, 0.22 and
0.28 s, against 0.28, 0.36 and 0.49 s with the fixed window and 0.17 to 0.18 s with none (the last three rounds of each). The storm's p99
is unchanged: 1.30, 1.23, 1.48 against 1.23, 1.15, 1.53, and 1.34, 1.41, 1.63 with no window. That run still compared with the stored
latency, which was wrong: a storm raises it to about 100 ms. With an MTU of 60,000 and a queue of 0.3 s, as on the separate machines, the
slowest of 40 pushes took 1.0 to 1.6 s with either window and 1.2 to 4.3 s with none.

**Other requests pass a paused upload,** which closes and reopens its file for that. The second server's tail is then read before the peak,
and a push reads 108 to 115 KiB of index instead of 121 to 124 without a window. Giving the upload a third handle failed: OpenSSH reuses
handles in the reverse order of their release, so later batches mispredicted theirs.

These gained nothing beyond the noise, and were not kept. Figures are the slowest of 60 pushes at 500 Mbit/s, with six faults, in five rounds.

| variant | seconds |
|---|---|
| **128 KiB, which is three packets** | 1.12 to 1.45 |
| two packets | 0.95 to 1.28 |
| the same, and 300 KiB for a resend | 1.01 to 1.19 |
| 90 KiB in packets of 31 KiB | 0.93 to 1.41 |
| 60 KiB in packets of 31 KiB | 1.12 to 1.56 |
| alternating the agent's two connections (40 pushes, four rounds, a busier machine) | 0.91 to 1.52 against 1.19 to 1.46 |

**A resend takes five to seven round trips,** not four. A capture showed the cause: the server's receive window on the unused standby grew
from 60 KB through 84, 120, 200 and 330 KB. Behind a full queue, a resend took up to 1.1 s.

**Continuing an interrupted append** would send less, but was not built. The acknowledged writes have had no fsync, and up to a window of
further bytes has arrived unacknowledged, so I3 proves nothing about either. Reading the prefix back starts as slowly as sending it. An fsync
for each window would triple a push's fsyncs, and leave the last window to be read. The remaining proof is that the standby has outlived
the writes, so that no power loss lies between; that would make I3 rest on the agent.

**A hung disk.** With the first server's `format` replaced by a FIFO, the second had all 300 commits after 4 s, and the pushes exited 5 after
8 to 9 s.

## 3,000 pushers

This is unsolved. The floor takes 10.3 s. Pushes took 55, 62 and 74 s, and 98 to 202 of 3,000 exited 5 after up to 30 s without a reply.

- The uploads end after about 15 s. Each push then reads 1.5 MB of the other pushes' entries, 5 GB in all, which exceeds the data.
  A server sent only about 65 MB/s, and retransmitted much of it.
- Stalled connections caused about 2.9 logins for each lab, and standbys and maintenance 1.7 more. The accept queue overflowed, which
  probably delays the checkpoints that would shorten the tail.
- One attempt failed: waiting 8 s before a second replacement, and running maintenance on the standby, gave 74 s and 258 partial pushes.

[overload.md](overload.md) continues this.

## Packet faults

A `drop` rule in the sender's output chain is no black hole: TCP sees the error, and keeps the segment as unsent. The benchmark therefore
redirects outgoing segments to a closed port. It finds the connection that carries a push by comparing `TCP_INFO` before and after the release.

## An earlier build of 0.3 behind a proxy

On the idle machine, where a proxy supplies the link and the faults, three runs gave:

| case | 0.3 | 0.2 |
|---|---|---|
| 300 warm pushes | 1.50, 1.47, 1.36 | 2.37, 2.52, 1.82 |
| the same with faults | 3.08, 2.97, 2.87 | 9.31, 3.74, 9.26 |
| one warm push alone | 0.29, 0.33, 0.34 | 0.39, 0.38, 0.37 |

## Release 0.1 over HTTP

These are figures of release 0.1, from `bkv-bench storm --http` with the flags shown. Those on one machine do not include the
round trip to connect. Times are the p99 from process start to exit.

| case | flags | setting | result | target |
|---|---|---|---|---|
| 300 pushers | | idle | 0.80, 0.79, 0.78 s: 1.93, 1.93, 1.72 times the floor; worst round 0.86 s | 2x the floor |
| | | 32 machines | 1.93, 1.75, 1.81 s: 1.55x | |
| 600 pushers | `--pushers 600` | 32 machines | 3.95, 4.00, 4.12 s: 1.26x | |
| 3,000 pushers | `--pushers 3000` | 32 machines | 24.5 s, no failure: 2.6x a floor of 9.5 s from an earlier run; one run each | 3x |
| 10% of writers killed or paused | `--kill-rate 0.05 --pause-rate 0.05` | idle | 0.89, 0.77, 0.80 s: at most 0.93x the same run without | 1.25x |
| 1% of requests stall for 5 s | `--stall-rate 0.01` | idle | 1.58, 1.56, 1.34 s: at most 1.73x | 2x |
| one server dead, to `partial` | `--server-fault dead` | idle | 0.73, 0.79, 0.71 s | 1 s more than with both |
| one server drops packets | `--server-fault silent` | idle | 0.83, 0.81, 0.86 s | the same |
| | a partition | 32 machines | 1.72 s | |
| one server killed at the peak | `--server-fault dying` | idle | 2.08, 1.97, 1.83 s: 1.0 to 1.1 s more, a **miss** | the same |
| 600 pushers of 24 commits, remote of 1 million pushes | `--pushers 600 --commits 24 --values 5 --server-roots` | shared | 3.3 s: 1.55x, a **miss**; 6.0 to 8.4 s and 2.3 to 2.4x beside other jobs | 1.5x |
| 300 syncs of one branch, slowest | `--shared-branch main` | idle | 6.4, 5.9, 6.4 s | 15 s |
| 2 GB of values, killed at 60% | `bkv-bench resume` | shared | push: 1.05 and 1.07x the bytes, at 91% of the link; clone: 1.02x at 97% | 1.1x; 90% |

On one machine the floor is bound by the disk. A push adds five round trips after its upload, and their
retries, which puts its limit near 0.7 s. On 32 machines the floor grows with the bytes, at 160 to 270 MB/s
into each server. Pushes of 24 commits send 4 to 8% more bytes than their floor, in tree nodes, and take three times its CPU.
With 3,000 pushers, each also reads about 1 MB of the others' entries.
The 32 machines were 2 servers of 8 cores and 30 clients of 4.
