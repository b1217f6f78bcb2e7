# Failure detection: a dead connection, a slow link or a failing disk

## Problem

Over SFTP, all requests share one connection, so a dead connection, a slow upload, a slow fsync and a dead server all look
like silence. c79c3ca gave up the server: of 66 pushes with one connection black-holed or its process stopped, 44 failed.

e58a721 opened a second connection after 2 s, kept the first, and polled the file's size. All 66 then succeeded, but a black
hole cost 7 s, which decided the p99 of a storm (9.2 to 9.7 s). It also counted every SSH byte as progress, so a hung disk
blocked a push for ever, and it reported a busy server as dead.

Unless stated otherwise, figures are from two OpenSSH servers in network namespaces, behind TUN links of 40 ms, on one shared and
often overloaded machine. [failure-detection.md](../docs/failure-detection.md) has the resulting rules.

## Replacing a connection

| option | outcome |
|---|---|
| Close it after a timeout | Not built. With a 7 s fsync, every attempt would be ended before its reply. |
| Open a second one, and keep the first (e58a721) | 7 s. Two appends to one pack must not overlap, so it needs the size polls. |
| The pool races another connection, beside the old timeouts (prototype) | p99 1.5 s, with the faster push. Two detectors, and neither sees a paused agent quickly. |
| **The connection reports signals, and `reliable` races another one** | Chosen. A black hole becomes a reset, and serial requests need no hedges or polls. |

The aim was no growth in lines, and was missed: the change adds about 850 outside tests. HTTP keeps its size polls, as an append there has
only one reply.

The slowest of 20 small warm pushes, of which up to 10 get a reset or a black hole from nftables, in three rounds. Without
faults it takes 0.36 to 0.48 s.

| build | seconds |
|---|---|
| complete | 0.62, 0.59, 0.62 |
| without the standby | 1.25, 1.09, 1.23 |
| without `TCP_INFO` (at a higher load: 0.61 to 1.10 without faults) | 1.26, 1.54, 1.29 |
| complete, and the standby dies too | 1.37, 1.31, 1.32 |

- **The standby** gains 0.6 s. It doubles an agent's logins and idle sessions: 600 agents held 2,400 sshd processes and 2.1 GB.
- **Queues.** In a storm, the smoothed round trip is mostly other labs' queue. Behind a shared queue of about 1 s, the median time to a
  replacement was 0.96 s. Starting the race after two minimal round trips, if a standby makes it free, gave 0.58 s, and 33 instead of 29
  replacements. The slowest pushes of five rounds took 2.23 to 2.37 instead of 2.25 to 3.07 s; a noisier run with 40 pushers showed no
  difference. A lower threshold for all races gained nothing and added 10% more logins.
- **Live connections are replaced too,** if a queue drops their packets. With a queue limited to 0.3 s, the early race repeated up to 33
  requests in a round of 20 pushes without faults, and added a quarter more logins. It was still no slower there (slowest push of six rounds:
  1.15 to 1.35 s, against 1.14 to 1.65 s), and faster with faults (1.17 to 1.62 s, against 1.64 to 2.09 s). Giving an upload another 200 ms for
  TCP's retransmission gained nothing (1.15 to 1.64 s, and 1.48 to 2.47 s).
- **A proxy's black hole** acknowledges segments. If it takes the standby too, a standard push takes 2.7 to 2.8 s instead of 0.6 to 0.9 s.
- **A buffering proxy** looks the same. The prototype waited 3 s until the link had proved fast. Padded pings need no history, but cost
  bytes: 700 KB at 16 KB/s take 48 s and 1.05x the bytes (e58a721: 46 s, 1.03x), and 136 KB at 3 KB/s 57 s and 1.23x (53 s, 1.13x).
  That was 1.65x at first. The pings were the wrong guess, and a rate estimate from them gave only 1.50x: the cause was five keepalives a second.
- Counting any acknowledged data as an upload's progress hid a hung disk again, because the monitor's pings were acknowledged.

| other cases | e58a721 | now |
|---|---|---|
| 200 KB at 0.1 Mbit/s, 600 ms and 2% loss | 23 to 24 s | 24 to 26 s |
| 800 KB at 150 ms and 0.5% loss, 12 pushes | 1.4 to 2.8 s | 1.4 to 2.6 s |
| 800 KB at 10% loss, 10 pushes | 0.9 to 2.1 s | 0.9 to 1.5 s; one upload was repeated |
| 7 s added to every fsync | 120 s; 3 more logins | 99 s; no upload was repeated |
| the agent is paused during a push | 9.1 s | 2.5 s |
| the SFTP process is stopped; the disk hangs | never ends | 2.0 s; exit 5 after 7.3 s |

With 300 pushers on separate machines and one fault in twenty, the first version of the detector, with the seven round trips of e58a721's push, had:

| p99 (slowest), s | no faults | faults |
|---|---|---|
| standard, warm | 2.08, 1.84, 1.68 | 2.11, 2.08, 2.02 (2.72) |
| the same if the standby dies too | 1.61, 1.66 | 2.47, 2.36 (3.10) |
| small, warm | 0.83, 0.67, 0.60 | 0.66, 0.68, 0.76 (0.87) |
| standard, cold | 2.63, 2.64 | 3.74, 3.56 (8.10) |

Rounds without injected faults repeated 0 to 17 requests, probably after the replacement of a connection that had lost packets.

## Giving up a server

Unanswered SYNs alone gave a prototype 34 false partials in 450 pushes, since a full accept queue looks like a silent host. Three things
separate them: a new SYN every 300 ms, the acknowledgements on established connections, and other labs' entries on the other server.

| case | e58a721 | now |
|---|---|---|
| 450 cold pushes, one server on one core with a backlog of 6 | 63 false partials; slowest 17.9 s | none; 12.1 s |
| one silent server, a lone push: warm (0.37 s with both); cold (0.92 s) | | 0.9 to 1.1 s; 1.9 s |
| the same in a warm storm on separate machines, p99 (1.34 and 1.91 s with both) | 6 to 7 s | 2.48, 2.66 s |

The warm figures are for a limit of 0.6 s. It is now 0.7 s, as a margin against queues.

After an outage of 70 s, 600 agents made their 1,200 logins within 85 s, at no more than 21 a second, and the accept queue never overflowed.

## A paused holder of the clone's lock

Taking the lock over is unsafe, since the holder still moves refs after it resumes, and a plain timeout would fail a command behind a long
transfer. So the holder writes a heartbeat every 2 s, and a waiter exits 6 without one.

## Slow links

The only sign of an upload's progress is the reply to each write packet. A batch enters the socket's buffer at once,
so its packet size must be chosen beforehand. Appends over loopback, to a file in memory, in MB/s:

| packet | three runs |
|---|---|
| 4 KiB | 188, 297, 175 |
| 8 KiB | 356, 348, 318 |
| 32 KiB | 380, 374, 191 |
| 255 KiB | 306, 295, 286 |

Small packets cost much less than expected. A connection starts with 4 KiB, and then uses what its measured rate moves
in 100 ms. Appends to `lengths` keep large packets, because other clients' entries would land between small ones.

| link | push | time | bytes sent to the slow server |
|---|---|---|---|
| 16 KB/s | 700 KB | 46 s | 714 KB |
| 24 KB/s, shared by both servers | 700 KB | 60 s | 720 KB |
| 4 KB/s | 200 KB | 57 s | 219 KB |
| 2 KB/s | 100 KB | 61 s | 117 KB |

The first version, with 8 KiB packets and a shorter stall timeout, failed at 2 KB/s.

## A failed fsync

Linux marks the pages clean after a failed writeback. They stay readable until they are evicted, and the next fsync
succeeds.

- For a pack, a repeated append has its own range and its own fsync, so I3 would probably hold. The two ranges can share
  a block, though, and the disk has just failed. The push fails on that server, and commits nothing there.
- For `lengths`, every later acknowledgement claims a durable prefix (I4) that includes the doubtful entry, and later
  pushes build on it. A warning protects none of them. The client sets the stale flag, as after any loss.
- Writing the same bytes again at their offset would make them durable, but is not one of the seven operations, and
  would corrupt the file if it arrived after a restore.

Over SFTP, a failure whose reply is lost stays unnoticed until the bytes vanish.

## Quotas

OpenSSH reports `EDQUOT` and `EIO` with one status, and `statvfs` does not show a user's quota. Such a failure counts as a
full disk once it has repeated four times in a row, for at least a second. A test write to a new file would decide in
one round trip, but would miss a limit on file size.

## File descriptors

Lowering the limit of one bulk read would not bound several at once. Limiting the HTTP pool would let stalled requests
hold every connection, and block their own hedges. So each client admits a tenth of the descriptor limit as reads, and
hedges need no admission. The store keeps an eighth of it open for packs.

## A lost candidate after repeated black holes

One of three recorded histories (`--sftp --agents --disk-loss --bit-rot`) ended because the operator's `repair` exited 6 with "no progress for 30s: no reply", although the server was up.
Two runs of release 0.4 did not show it. The seed and the run's data were not kept, so the cause is inferred: three black holes raise the wait to half of the retry timeout,
and a candidate inherited that wait. If its login was lost too, it used up the other half. `TestLostLoginAfterRepeatedBlackHolesIsRepeatedInTime` gave the same message.
The first candidate of a race now waits at most a sixth of the retry timeout. Later ones keep the long wait, which a slow link needs.

A candidate that wins within a second shows that the link is not slow, so the loss of a silent connection in such a race no longer raises the wait. On the simulated clock, each of six
consecutive black holes now costs at most 1.7 s. A slow server that answers no keepalives gives the same signals, and would never finish without the raise. So only six races a minute are exempt,
and a request of 7 s on such a server still succeeds.
