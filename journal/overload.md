# Overload that feeds itself

## Problem

On separate machines, 600 watchers completed fewer syncs at 800 commits a second than at 300. Of 3,000 warm pushers, 3 to 7%
exited with a false `partial`, and each lab logged in 4.6 times.

Those machines were not available again. One machine does not hold 3,000 warm labs, which need about 50,000 process IDs. So the runs
below have fewer labs behind a slower packet link. Unless stated otherwise, they are single runs on a machine with a load of 100 to 300:
the counters are reliable, and the times are not.

## What feeds it

A commit entry has about 330 bytes. A push reads the entries after the checkpoint once on the first server, and twice on the second.

| feedback | change |
|---|---|
| A step yielded to its clone's syncs after 0.5 s. Once all syncs were slower than that, 600 watchers wrote 3 checkpoints in 28 s, and 208 in the next 4 s. | An overdue checkpoint precedes the step, has its own lock, and yields only after 8 s. |
| One request in 16 ran a step on a busy remote, so the checkpoint lagged by 80 KB at best. | Requests are sampled to at most 4 checkpoints and half a step a second. |
| At that rate the eight kept checkpoints last 2 s. A push that loses four replays the whole record. | Checkpoints stay for 10 s, up to 48 of them. |
| A tail of over 1 MiB was read again from its start. | The read continues, unless a checkpoint is beyond it. |
| Each waiting client read all new entries of the other server, as evidence for the failure detector. | It reads at most the last 8 KiB. |
| The second server's provisional tail is read again behind the commit entry. | Above 32 KiB, a barrier makes it durable in the first read, for one more fsync. |
| A stalled small push moved to a newer checkpoint only after 4 s. | It does so after 1 s. |
| With N watchers in a sync, each sync reads N entries three times, however fresh the checkpoint was. | A watcher pauses after such a sync. |
| A congested path drops packets of live connections, and each stall cost a login. | Repeated stalls delay logins. |

Rows three to seven were not measured one by one.

## Watchers

60 watchers made 80 commits a second for 40 s, at 20 Mbit/s for each server:

| | syncs | index KB a sync | checkpoint lag, KB | p50, s | p99, s |
|---|---|---|---|---|---|
| before | 647 | 217 | up to 91 | 8.1 | 25 |
| the first two changes, and the smaller read of the failure detector | 1,188 | 88 | 5 to 10 after 10 s | 2.8 | 17 |

I expected fresh checkpoints to end the collapse. They did not: 400 watchers at 150 commits a second and 60 Mbit/s read 390 KB a sync at a lag of
about 10 KB, and left half of their commits unsaved. A slow sync reads what arrives while it runs, so the overloaded state is stable. Only fewer
concurrent syncs end it. At 90 Mbit/s, for 50 s:

| | syncs | index KB a sync | unsaved commits and failed syncs | p50, s | packets that the forwarder delivered late |
|---|---|---|---|---|---|
| before | 1,457 | 535 | 2,073 | 30 | 36% |
| fresh checkpoints and delayed logins | 1,288 | 517 | 2,256 | 41 | 51% |
| and the pause | 3,130 | 173 | 0 | 6.5 | 13% |
| and the earlier move to a checkpoint | 1,367 | 371 | 53 | 31 | 60% |

The last column shows how much the machine's load differed, so that table decides little. Two concurrent runs of 100 watchers at 15 Mbit/s had a p50 of 6.1 s
without the pause and 4.1 s with it.

On an idle machine, 600 watchers made 300 commits a second for 30 s at 200 Mbit/s, which is about what they need without any delay. Three alternating runs gave
the following. The later build also has unrelated changes.

| | syncs | index KB a sync | p50, s | p99, s | unsaved after 15 s |
|---|---|---|---|---|---|
| before | 2,953, 2,708, 2,229 | 376, 346, 455 | 11.1, 10.0, 17.8 | 32, 31, 39 | 0, 0, 10 |
| all changes | 2,857, 5,715, 2,342 | 232, 140, 291 | 5.5, 0.32, 9.1 | 22, 5.7, 25 | 0, 0, 0 |

**So the collapse is milder, but not removed:** two runs of three still entered it. A watcher pauses only after a slow sync has ended, and recovery took 20 s in
the run with 400 watchers. Not tried: a pause after syncs of under 1 s, and spreading the watchers' first steps, whose 1,200 logins fall into these runs.
At 800 commits a second, the committing processes alone saturate that machine.

At 2.5 Gbit/s, the same three runs had a p99 of 0.87, 0.39 and 0.41 s before, and of 0.32, 0.31 and 0.34 s after. A sync read 175 to 197 KB before,
and 109 to 121 KB after.

## Checkpoints on slow links

A checkpoint takes seconds at 1 Mbit/s. Meanwhile each uncontended push took the selected client for dead, and wrote another, even without the lease.
Now a push does so only if that client's entry is 10 s old, only the first server's offsets select a client, and a step without the lease writes nothing.
100 watchers made 10 commits a second for 100 s, on a remote with 600 branches:

| | checkpoints a second | sent, MB | index read, MB | p50, s | p99, s |
|---|---|---|---|---|---|
| before | 2.7 | 82 | 30 | 0.39 | 0.96 |
| **overdue at 15 KiB** | 0.3 | 30 | 42 | 0.48 | 1.16 |
| overdue at 10 KiB, at a higher load | 0.4 | 31 | 38 | 0.49 | 1.85 |

This is a trade-off: the watchers send 64% less, and each sync reads 12 KB more, which takes 0.09 s on that link.

## Logins

100 warm standard pushes at 60 Mbit/s for each server have the rate of 3,000 at 1.8 Gbit/s. At an MTU of 9,000 the queue dropped 14 to 19% of the packets. Nearly
every race began with an unacknowledged segment, and over half ended because TCP recovered.

| | replacement logins in a round | p99, s |
|---|---|---|
| before | 220, 133 | 13.2, 14.7 |
| stalls delay a login by up to 4 s | 58, 30 | 19.7, 17.5 |
| no delay, but the agent does not log in for a race that has ended, and a wait with evidence from TCP is at most 2 s | 134 (mean) | 14.2, 14.4, 15.2 |
| the same, with a delay of up to 2 s from the start of the stall | 89 (mean) | 18.5, 15.5, 15.6 |
| **the same with up to 4 s** | 67 (mean) | 15.8, 14.3, 13.7 |

The floor took 12.9 and 14.8 s. In the second row the delay counted as the lost connection's wait, of which the next connection gets four times as much.
Standbys now log in after the storm. At an MTU of 1,500 the old code needed only 5 to 7 replacement logins, so the separate machines' MTU of 60,000
probably caused much of the fault.

Logins are cheap on this machine, so these storms had no false `partial`, before or after. A server whose host responds and that other labs reach now gets
the whole retry timeout instead of half. A request without progress for those 30 s still fails, as some did in the watcher runs above.

## Not built

- **A checkpoint on the push's own connection.** It adds six round trips to the pushes that write one, which are more than 1% of a storm.
- **Waiting for a checkpoint instead of reading a long tail.** Only this would make a simultaneous storm's reads linear in the number of pushers. A checkpoint that
  includes the push's entry hides its outcome, and one for 3,000 labs has 300 KB, which take 4 s through that storm. Such a push still reads about 1 MB.
- **Keeping provisional entries while the connection lasts.** It would remove the second read without an fsync, but weakens I4: it assumes that no connection
  outlives a loss of unsynced bytes.
- **Overlapping syncs.** A busy lab's p99 is two syncs of three round trips, or 0.24 s plus local work. It also grows with the tree: at 30 commits a second, it
  rose from 0.32 to 0.44 s in six minutes, in which a commit sent 21 KB to each server on average.
