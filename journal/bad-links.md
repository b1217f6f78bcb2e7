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

## Format 3

The sections above describe format 2. Format 3 was slower on these links. Figures are single runs on a machine with a load of 35 to 190, and one
variant differs by up to 10 s between runs, since the lifetimes are random.

### Connections of 1.5 to 4.5 s

A push of 20 MB to two servers over one link of 10 Mbit/s and 100 ms.

**Roofline.** The 40 MB need 32 s. An OpenSSH login took 1.3 s, so a connection is usable for 55% of the time, and at least one of two for 80%. Each of about 33 resets
loses a round trip of bytes and half a part, and SSH and the checks add 4%: 45 MB in all. With 3 s for the first login and the entries, that is **48 s**. HTTP has no login: about 38 s.

A trace showed three causes. Both servers shared one window, so each reset stopped both. A reset failed six writes, and each lowered the size limit by a quarter.
The parts were then repeated as fragments of 4 KiB, one after another, at two round trips each.

| design | OpenSSH, s | HTTP, s |
|---|---|---|
| release 0.4 | 53 to 67 (9 runs) | 42 |
| format 3 before | 152; 207 in another session | 135 |
| a window and a queue for each server; the writes of a reset share one decrease | 76 | 46; 83 with a smaller first window |
| the same, growing two or four times as fast | 59 to 64; two runs were partial | 44 to 57; one over 90 |
| a decrease for each write, down to a share of the longest interval | 72 to over 90 | 43 to 54 |
| window = 1/5 to 1/7 of the most bytes between two resets | 59 to 79 | 69; over 80 |
| **that divisor from 3.5 to 10, by the queueing delay**, and a mkdir before a side file | 56 to 70 | 42 to 51 |
| **a side file counts half in the window** | 53 to 65 | |
| also free the window at the reset, before the next login | 57 to 66; no gain | 46 |
| **final**, with the next section | 60 to 73 (7 runs) | 42 to 48 |

Three simultaneous runs of each took 60, 65 and 73 s, against 59, 63 and 67 s for 0.4: about 1.35 times the roofline. Four runs of nearly the final design at a lower load took 53 to 57 s.
The rest is probably the first second of each connection, which repeats the failed parts by replaces of two round trips.

**Wrong guess:** that additive increase and multiplicative decrease would find the window. Once round trips limit the rate, a connection carries a fixed number of windows, whatever
their size. A smaller window then fails as often, and shrinks to the minimum. The longest interval has more windows than the mean, so a share of it can grow again.

Three smaller faults showed on the way:

| fault | fix | gain by itself, on the simulated clock |
|---|---|---|
| A false stall made the push skip slices, and later read and copy each | Up to 4 MiB wait for a stalled server | 1.33 to 2.06 times the bytes became 1.17 to 1.22, with a reset every 1 MB |
| A reset can precede the mkdir of a part, whose side file was then sent twice | The mkdir follows the failed append | 500 KB became 250 KB |
| The first failures, of 4 MB, dominated the mean size, so later ones looked independent of size | They do not count | 1.65 became 1.41, with a reset every 400 KB |

A completed replace now also counts as progress for the retry timeout. Two pushes had been partial without that, but it has no test, and was not measured alone.
`TestPushFillsTheLinkBetweenLogins` uses 0.34 to 0.48 of the link, and 0.13 to 0.21 before. Its limit of 0.4 was a guess, and became 0.28 before it was committed. The order of goroutines varies its result.
A review measured 0.30 to 0.48 in 120 pushes, so the limit is now 0.31 for the mean of six seeds, which was 0.37 to 0.41 in 25 runs.

### Requests that fail one by one

A push of 50 MB over HTTP at 100 Mbit/s and 40 ms. A write that began before another one failed, and succeeds, shows that the failures are separate. The window then stays.

| design | 5% aborted | 15% | 30% |
|---|---|---|---|
| release 0.4 | 5.3, 5.4 | 6.3 | 9.4 |
| format 3 before; with the window above | 11.5; 11.2 | | |
| no reset window if most writes survive | 6.9 | 14.0 | 87 |
| a server may run ahead, and a surviving write holds the size limit | 6.0 | 7.2 | over 50 |
| parts of a quarter of the longest interval; rejected | 7.1 | 10.1 | 56 |
| no pause between parts; up to 89 connections, and 54 MB in the case above | 6.3 | 6.8 | 15.0 |
| **at most 7 writes in flight** | 5.5 | 7.5 | 13.4 |

The former workload `resume` (150 MB, killed at 60%, 5% aborted) took 26 s for the push before, and 10.9 and 11.6 s with at most 24 writes in flight, against 8.8 and 9.0 s for 0.4.
Its clone takes as long as with 0.4, but moves 1.4 to 1.9 times its bytes against 1.1 to 1.2. The probable cause is that a kill loses a window on each of two servers.

### The scrub on a slow link

A clone of 8 MB at 1 Mbit/s moved 10 to 18 MB, and took over 150 s in 3 of 5 runs over OpenSSH. **Wrong guess:** that it discarded the replies of an overtaken server.
The access log showed a second client: the step after the lab's push was hashing both copies over the same link. A step now gives up a batch that has received less than
512 KiB in 4 s, unless the pass is a day old. The clone then moved 9.5 and 9.8 MB. Pausing between reads was not built: a step yields to each transfer, so a slow lab would never finish a batch.

### A slow server of a pair

With links of 1 and 100 Mbit/s, a clone of 3 MB waited 0.7 s for the slow server's half. It now stops waiting if the rate so far predicts eight times that wait: 2.2 s became 1.7 s, in 10 clones each.
Release 0.4 takes 0.8 s. The first 1.0 s are about ten round trips for the snapshot, the feeds and the records, which this change does not touch.

### The field link

`storm --packet-link field --pushers 30 --connection-fault-rate 0.05 --packet-faults busiest --seed 5`, three rounds of each release, one release after the other. The p50 was 3.7 to 4.1 s, and 3.8 to 4.2 s with 0.4.
Without faults the slowest push took 4.7 s, against 5.0 to 5.1 s. With one fault in each round it took 6.2, 7.4 and 6.0 s, against 6.3, 5.6 and 5.8 s. Nothing was changed for that.

### A slow link that both servers share

With the separate windows, `TestResumedPushUsesADeltaOnlyWithItsBase` failed in a fifth of its runs. Its link carries 20 KB/s for both servers, without faults. Appends that waited behind each other were abandoned as stalled,
and since others survived, the sizer took that for aborts that do not depend on size. The figures are the mean bytes on the servers after 3 MB on the link, and the failures in 48 runs.

| variant | stored, MB | failures |
|---|---|---|
| before the separate windows | 2.31 | 0 |
| with them | 1.50 | 9 |
| a record that is large for a server goes alone again | 2.16 | 8 |
| and a write that fails after 2 s counts as a shared failure | 2.23 | 8 |
| and both servers advance in lock step | 2.52 | 2 |
| **instead, the smaller limit of the two servers decides what goes alone** | 2.49 | 0, and then 1 of 360 |

Reverting only the change for aborted requests did not help. The push with resets still takes 66 s, beside 64 s for release 0.4. The aborted requests were not measured again.

### Parts with commits

`TestLongHistoryIsNotDownloadedOneCommitAtATime` twice counted 313 requests against its limit of 300, each time on a loaded machine. The push had timed its link as slow, and had split the commits into more parts, each of which
costs every lazy reader. With parts of the minimum size it counted 1,030. A part with commits now has at least 256 KiB unless writes are interrupted, which gives 244 at any load. A kill on a slow link can lose that much more.

### The window between resets

Sending large records alone made `TestResetBetweenPipelinedAppendsKeepsPartsSmall` fail: it allows 1.4 times the bytes. Each row has 120 runs.

| variant | mean | largest | over the limit |
|---|---|---|---|
| before that change | 1.25 | 1.43 | 2 |
| with it, and a window of at most 1/3.5 of the bytes between two resets | 1.34 | 1.48 | 52 |
| **1/4.2** | 1.20 | 1.21 | 0 |
| 1/5 | 1.17 | 1.19 | 0 |
| that window after any interruption, which fails the test of aborted requests | 1.12 | 1.15 | 0 |

The push over OpenSSH with resets was not timed again.

## One rule for the size of writes

The last three fixes had each added a case. A review of them, at a load of 40 to 150, found two faults:

- `TestResumedPushUsesADeltaOnlyWithItsBase` still failed in 2 of 150 runs. The fixes had treated the effects of false stalls, and not their cause: an append counted as stalled
  after 100 ms without growth, although up to 14 shared a link of 20 KB/s.
- With 30% of the requests aborted, the push of 50 MB had not ended after 100 s (one run). The probable cause is the rule that a failure after 2 s counts as a reset, which was never timed with aborts.

The large parts with commits (6b75e21b) are right, and stay.

**The contract** is now in the comment of `packstore.WriteSizer`. It has one quantity, the most bytes recently acknowledged between two interruptions, and one vote: whether the writes in flight at an interruption
failed too. The additive limit, its likelihood test, the divisor from the queueing delay and the rule of 2 s are deleted. `TestWindowFollowsTheLink` checks it on 200 seeded sequences of links, and once ran 3,000.

| change | gain by itself |
|---|---|
| A part counts as stalled 8 times later. A part that really stalls over HTTP now costs about 2.4 s instead of 0.3 s, by calculation | With the new rule, 2.95 to 2.98 MB of 3 MB are stored on that slow link, against 2.49. No failure in 400 runs |
| Over HTTP, the mkdir is repeated by itself. Its aborts had failed the append, so 51% of the appends failed, and that looked like resets | 16.1 s became 7.0 and 9.5 s, together with a new rule for fragments |
| A write survives an interruption only if its data was in flight, and not just its checks | 1.17 to 1.41 times the bytes became 1.16 to 1.17, with a reset every 400 KB |
| The vote decays with each interruption, not with each vote | The property test found a window of one write that yielded no votes, and stayed small after the resets had ended |
| Up to 8 MiB wait for a stalled server | A stall of 8 s no longer makes the push copy slices |

| rejected | result |
|---|---|
| An assumed first capacity of twice the failed size | 1.67 times the bytes for one slice of 4 MB, against 1.32: the guess decays too slowly |
| Fragments that grow from 4 KiB | 1.25, but about 25 files for a standard push after three interruptions |
| A survivor counts twice; and two failures are needed | Medians of 7.3 and 7.7 s against 7.5 s with 30% aborts, in 14 runs each. The second wastes 1.29 times the bytes with large records |

[performance.md](../docs/performance.md#pushes) has the final times. The resets came from a relay with one shared rate limit, and the aborts from `bkv-fileserver --abort-rate`; the values had 50 KB.
With resets the push takes 1.2 times the roofline of 48 s, and sends 49 to 50 MB against 51 to 53. With 30% aborts, the roofline is 4.9 s for the data, which ends after about 5.8 s; the entries and checks take 1.1 s more.
In the one traced run of the three that took over 10 s, two of the first writes had apparently failed together, and the parts were small for 3 s.
The field link is unchanged: its pushes are single slices, and a faulted one is sent again whole.

## Clones and listings

**Wrong guess:** that the slow server made a clone take twice as long as in 0.4. Over OpenSSH at 100 ms, a clone takes 2.15 s against 1.75 s with two fast servers too. The four round trips are the store directory,
the ends of the feeds and the two levels of records. The listing must follow the feeds, or a cursor could pass a push that it has not seen.

The slow server did cost 1.3 s over SSH. Its first packet of 32 KiB arrived after the other server had finished, so the single check of its rate saw nothing. Repeating the check made 3.48 s into 2.67 s (three runs each), against 2.33 s for 0.4.

A listing without a clone stores no cursor, so it no longer reads the feeds: 9.2 became 4.9 KB of files, and 44 became 29 KB with SSH and its logins. The rest is mostly two reads of `state` and the tail of the record, on each server.

A lazy fetch of 150 small pushes takes 195 requests and 135 KB, against 24 and 19 KB, and 1.7 s in both releases, since its requests are concurrent. Each slice has only its own commits, and 6 KB of values lie between two.
Coalescing across those would read 1 MB, so only another format could end that. Nothing was changed.
