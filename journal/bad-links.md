# Transfers on slow links and short-lived connections

## Problem

c79c3ca sent parts of 2 to 4 MiB, and repeated a part whole after a failure. If no connection lasted that long, a push
never finished. Over SFTP, three parts and all small requests shared one queue, so on a slow link packs looked idle
and other labs rolled them back. A clone chose its server at random.

Figures are from OpenSSH behind a rate-limiting proxy, on a machine with a load of 60 to 140.

## An interrupted append

| option | outcome |
|---|---|
| Continue it from the file's size | Not built. It would waste almost nothing, but the prefix was never acknowledged, so I3 would need another proof: reading it back. |
| Halve the size after a failure, and grow it after a success | Rejected by calculation. With 30% of requests aborted regardless of size, parts shrink to the minimum. |
| **A twelfth of the longest of the last 32 intervals between failures** | Chosen, with a correction for that fault; see below. |

The first version assumed that an append failed halfway. For a first slice of 4 MiB that was far too high: with
connections of 150 KB, a push of 4 MB sent 1.55x its bytes. A size check after a large append made it 1.38x.
An ordinary push is repeated whole up to three times, since splitting it costs round trips.

| fraction; intervals | worst simulated push, with a reset every 400 KB | 200 MB with 30% of requests aborted |
|---|---|---|
| c79c3ca | | 13.5 s |
| 1/8; 8 | 1.53x | 77 s |
| 1/12; 8 | 1.32x | 183 s |
| **1/12; 32** | 1.46x | 88 s |

The test of the 400 KB case was at first relaxed to 600 KB, wrongly; its values are restored. The longest interval was
expected to keep size-independent failures from shrinking the parts. That was measured late, and it does not.

So an index append that fails while its larger data append succeeds now suspends the limit until the eighth
interruption after it. Appends that share a connection suspend nothing. The table has the median
fraction of the link for the push of `bkv-bench resume` (400, 400 and 200 MB), with the number of runs in parentheses.

| option | 5% aborted | 15% | 30% |
|---|---|---|---|
| c79c3ca | 0.84 (12) | 0.75 (3) | 0.61 (3) |
| Intervals only | 0.71 (10) | 0.44 (1) | 0.09 (1) |
| **Suspend the limit** | 0.80 (12) | 0.71 (3) | 0.52 (3) |
| Also ignore the duration of a retried part | 0.77 (3) | 0.72 (3) | 0.47 (3) |
| Also suspend it for three interruptions after an uninterrupted first part | 0.80 (13) | 0.72 (4) | 0.50 (4) |

Neither addition helped, so the cause of the remaining gap is unconfirmed; the trade-off under "The duration of a part"
is of a similar size. The worst of 15 simulated pushes with a reset every 400 KB was 1.47x both before and after.
Size-independent failures that close a whole SFTP connection still shrink the parts; that case was not measured.

A repair copies slices one to one. A part cannot link to parts, so the pieces of a split part are linked from its
holder. A replacement of a corrupt extent must stay one slice, and is never split.

## Small requests behind bulk data

| option | outcome |
|---|---|
| A second connection for bulk data | Not built. A login costs the server 40 ms of CPU. |
| Only smaller parts | Not enough: at 6 KB/s, three parts with one 256 KiB object each queue for two minutes. |
| **Each large write as a sequence of short batches, one in progress at a time** | Chosen. The lanes interleave, so every pack keeps growing. |

A lone write of up to 2 MiB is still one batch, because the rate is unknown and a standard push must take one round trip.

With unequal servers, the second one's finished upload waited uncommitted for the first, and was rolled back (1.51x).
It now commits its lengths after half the lock timeout. That alone did not help: the slow server's state was
queued behind the first 2 MiB, so nothing could be committed. Larger writes now start with 64 KiB (1.01x).

## The duration of a part

A push of 24 MiB over SFTP, at 3 MB/s to each server and 40 ms, killed at 60%:

| part duration | bytes | 40 MB at 100 Mbit/s, not killed |
|---|---|---|
| fixed size | 1.61x | 7.6 to 7.8 s |
| 400 ms and 6 round trips | 1.15 to 1.16x | 7.8 to 8.0 s |
| **200 ms and 6 round trips** | 1.09 to 1.11x | 7.8 to 8.3 s |

**The trade-off:** a push of more than 4 MiB takes about 0.4 s longer, for its small first parts and its last commit of
lengths. `bkv-bench resume` went from 0.847 to 0.837 of the link at 2 GB, and from 0.83 to 0.77 at 400 MB.

Committing after nearly every part first gave 0.62 there. The suspect was the part size, but the cause was the extra
entries: they made the checkpoint look overdue, so the push ran maintenance itself. They no longer count.

## The faster server

The servers have different slices, so one download cannot use both. One that stays below 4 MiB/s reads a sample of the
other server's `reserve`, and starts again there if that is 1.5 times quicker. Sampling before every download was
rejected, as it would add bytes to every pull. The sample is at most an eighth of the download.

## A large replace over HTTP

The server answers only at the end, and its temporary file is hidden. Interim responses would change the protocol, and
depend on each reverse proxy. The client watches its socket's send queue instead, on Linux and macOS. At 12 KB/s,
`remote init` then finished but sent 2.5x its bytes, because the queue drains in bursts and the gaps caused hedges.
A write that has been seen to be slow now waits up to 10 s longer before a hedge (1.01x).

## After pipelining

Measuring every case again after the [push in three round trips](three-round-push.md) found three regressions and one
older fault. The load was 30 to 250.

| case | e58a721 | pipelined | fixed | cause and fix |
|---|---|---|---|---|
| 250 KB values, cut after 1 MB | 1.33 to 1.35x | 1.63 to 1.78x | 1.33 to 1.39x | Each cut wasted three interleaved records. A record above the interruption limit is now sent alone. |
| 4 MB, cut after 150 KB | 1.35 to 1.71x | 1.56 to 1.65x | 1.31 to 1.43x | Sending records alone first gave 1.7 to 1.8x: a cut between the two replies of a slice looked size-independent. Pipelined appends no longer suspend the limit. |
| 24 MiB at 6 MB/s, killed at 56 to 65% | 1.09 to 1.13x | 1.14 to 1.18x | 1.09 to 1.14x | A commit of lengths waited behind a whole part on each slot. Concurrent segments are now half as long. |

For the killed push, more frequent commits (1.15 to 1.19x) and parts of 200 ms and 3 round trips (1.13 to 1.15x) did not
help. Parts of half the duration gave 1.11 to 1.13x, but up to 1.17x with a link for each server. The shorter segments
leave 40 MB at 100 Mbit/s at 7.4 s for 40 ms; for 150 ms it takes 9.7 and 10.1 s, against 9.6 and 9.9 s.

At 0.1 Mbit/s, one SSH packet takes 5 s, which counted as a stall. The push then sent everything to the other server
first, and its idle packs on the stalled one were rolled back.

| a stall is a wait of | pushes that went to one server first |
|---|---|
| 1.5 s | 3 of 4 |
| and 1.5 times the server's own recent waits | 10 of 24, after 0 of the first 4 had suggested a fix |
| **and 1.5 times the other server's recent and current waits** | 0 of 24 |

The cost is that a hung disk is noticed later where the healthy server's replies take more than 1 s.

## Aborted requests: the remaining gap

Mean seconds for an unkilled push of 50 MB of incompressible values over HTTP, with the number of pushes in parentheses.
The two groups of rows ran at different loads, and means of five pushes differ by up to 0.5 s and 1 s.

| option | 15% aborted | 30% |
|---|---|---|
| c79c3ca (15) | 5.3 | 6.4 |
| **Unchanged** (15) | 5.8 | 7.4 |
| No interruption limit (5) | 5.8 | 6.9 |
| No limit, and parts of 2 MiB from the start (15) | 5.7 | 6.7 |
| The same, and no size check after an interruption (5) | 5.5 | 6.5 |
| A part is at least 3/4 of the last (5) | 5.4 | 7.8 |
| Four slots (5) | 5.6 | 7.1 |
| | | |
| **Unchanged** (20) | 5.9 | 7.6 |
| Each piece of a split part takes the current limit (20) | 5.9 | 7.3 |
| The same, and unequal first parts (20) | 6.0 | 7.5 |

With 30%, about two thirds of the gap come from the adaptive part size, which the cut and killed pushes need. In one
server log, four early aborts shrank the parts to 119 KB. With 15%, no option gained more than the noise, so the cause
is still unconfirmed, and none was kept. For the tables of `bkv-bench resume`, format 2 sends 24% fewer bytes, which
outweighs the gap at 5 and 15%.
