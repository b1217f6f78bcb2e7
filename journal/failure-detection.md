# Failure detection: a dead connection, a slow link or a failing disk

## Problem

Over SFTP, all requests share one connection. c79c3ca replaced it only after a cancelled request, so hedges and
pings queued behind a dead connection, and the server counted as dead. A slow upload or a slow fsync looked the same.

All figures are from real OpenSSH servers behind a proxy, with faults injected into `sftp-server` by `LD_PRELOAD`.
The machine was shared and often overloaded, so the times are upper bounds.

## Replacing a connection

| option | outcome |
|---|---|
| Close the connection after some seconds without a response | Not built. With a 7 s fsync, every attempt would be ended before its reply. |
| SSH keepalive requests | Not built. sshd answers them while its `sftp-server` is stopped. |
| **Open a second connection, and keep the first until its requests end** | Chosen. Nothing has to distinguish dead from slow. |

The delay is 2 s plus two round trips, or twice the longest wait that ended in a response. It doubles while
replacements do not help. The pair's monitor adds it to its own timeout, so a server fails only if a new connection
gets no response either. All of this is now in `internal/transport/reliable`.

One connection was black-holed, or its server process stopped, at 66 points of pushes to one or two servers:

| build | exit 0 | exit 5 | exit 6 |
|---|---|---|---|
| c79c3ca | 22 | 29 | 15 |
| new | 66 | 0 | 0 |

With 7 s added to every fsync, eight pushes of up to 9 MB all exited 0, and sent their data once. They took 78 to
275 s, since one connection runs its fsyncs in sequence. An earlier run of the largest was ended at 280 s.

The cost: a server that answers reads but never completes an fsync is reported after about 70 s, instead of 22 to 33 s.
The first version took up to 242 s, because it doubled an already learned delay for every attempt.
Extra connections could also add to an overload. With 300 simultaneous pushes, the 99th percentile of the first round
was 2.9, 4.1 and 3.5 s, against 3.4, 3.6 and 3.7 s for c79c3ca. That build included other changes too.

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
