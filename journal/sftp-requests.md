# Fewer SFTP requests, and what they cost

## The problem

In a burst of 3,000 small pushes, both servers' processors are full. A push sent each 58 requests in five batches, and the aim was 30 requests. A first push took three times as long as a later one, mostly waiting for one directory's lock.
This page is about the layer that turns file operations into requests. [push-cost.md](push-cost.md) is its predecessor.

## What a server pays for

`go test ./internal/transport/sftpfile -run '^$' -bench ServerCost -benchtime 30x` sends batches on 100 connections to an sshd on one core, under `SCHED_BATCH`, and reads `/proc/PID/schedstat`.
The figures are for OpenSSH 9.2 on loopback, with journalled ext4 on a loop device, on a shared machine. They omit the kernel's own threads.

| batches | µs, in three runs | wake-ups | so one more … costs |
|---|---|---|---|
| one read (3 requests) | 84, 89, 89 | 3 | |
| 10 reads in one batch | 206, 213, 242 | 3 | **request: 5 µs,** and 7 in a busier hour |
| 10 reads in 10 batches | 877, 893, 994 | 30 | **batch: 80 µs** |
| an append without an fsync | 84, 88, 96 | 3 | |
| with 4 KB more | 120, 125, 130 | 3 | KB: 9 µs |
| with an fsync | 199, 208, 221 | 6 | **fsync: 120 µs** |

So five batches and three fsyncs cost about twice as much as the 58 requests. The earlier figure of 16 µs for a request was without batch scheduling, where each reply is a packet.
`perf` shows no peak in sshd or its SFTP server. ChaCha20 and AES-GCM cost the same for short batches, and differ by 7 µs for each KB. Clients already prefer AES-GCM.

## The changes

| change | gain by itself |
|---|---|
| Reads use the handle of an earlier append of their batch | 4 requests: the second open and close of the pack and of the record |
| A read inside another's range needs no request | 1 request |
| A slice of up to 8 KiB is one write | 1 request, if it has over 4 KiB |
| A short read needs no fstat, unless it ends at a sector's boundary | 1 request for each read whose caller asks for no stat |
| A small upload shares its write to the channel with the concurrent batches | one SSH packet in the pushes in which the agent had not joined them: 2 of 7 in one trace |
| The note is written before the entry's fsync, and both fsyncs follow each other | the entry's batch takes 241 to 283 µs instead of 340 to 364. With 16 shared feeds, 259 to 270 instead of 307 to 321 |
| No probe on storage that has passed one | 26 requests, one fsync and nine operations in one directory, in a first push |

`bkv-bench storm --small --warm --pushers 150 --no-floor --baseline OLD`, under `chrt --batch 0` on the same file system, gave this CPU time for one push and server, in three runs.
The new build had all of these changes, and none of those to the push's own operations.

| | before, ms | after, ms |
|---|---|---|
| first push | 9.0, 10.2, 8.5 | 2.6, 2.9, 2.7 |
| second push | 1.5, 1.8, 1.7 | 1.4, 1.6, 1.4 |
| third push | 2.2, 1.6, 1.6 | 1.8, 1.5, 1.5 |

### Why each is safe

- **No handle outlives its batch, and each write goes to a file that its batch has opened by path.** A read through that handle returns what a read by path would have, had the batch ended just before a restore.
  A stat in the same batch names the path. If that is absent, or shorter than what was read, the read is repeated by path. `state` and the trailers have handles of their own.
  `TestRetainedHandleDoesNotHideARestore` stops a real SFTP server between the append and the read, and renames the directory or replaces the file.
- **Two handles at once.** If the first open fails, the second file gets the first one's predicted handle. So all writes of the first file precede the second open, and no reply after a failure counts.
  The second file's fsync then fails too, which must not count as a failed fsync: that would take the server out of service.
- **Short reads.** A disk fails by whole sectors, so a short read that ends elsewhere has met the end of the file. One that ends at a boundary is repeated with an fstat, unless a stat of its batch has that size.
  Other servers than OpenSSH may shorten a read anywhere, and always get the fstat.
- **The note before the fsync.** OpenSSH has always written the note after a failed fsync of the entry, so no reader infers durability from such a note. The feed model finds no violation in that order, in scopes of up to 5 million states.
  Its two scopes with two retries did not fit in 20 GB together, and were searched with one. The simulation still runs the old order.

## First pushes

The probe tests a server program on a file system. It now records both in `buckets/probed-storage`: a digest of OpenSSH's extensions and of the file system's ID and block sizes.
A clone's first write reads that file beside a `statvfs`, and probes only if they differ. A copy of the file on other storage has the wrong ID. FUSE and NFS report none, and other SFTP servers have settings that no reply shows, so those are probed as before.

| option | result |
|---|---|
| probe in one of the 4,096 pack directories | not built: it spreads the lock, but keeps 31 requests and an fsync, and a killed probe leaves files among the packs |
| probe during `clone` | a read would write |
| check the identity during `clone`, or beside the first write | it saves the round trip, but a barrier could then reach storage that release 0.5 would have refused |
| trust OpenSSH without a record | tried in [push-cost.md](push-cost.md), and taken back |

A first push still costs 1.4 to 1.9 times a later one. The rest is the barrier, the lock file, and four fsyncs of directories.

## Considered, and not built

| option | why not |
|---|---|
| keep the record's and the witness file's handles for the last two appends of a push | 4 requests, or 2% of the server's time. An open that fails, as that of an absent witness file does, shifts the predicted handles of every batch in flight. And a push that is killed between two batches would cost its agent the connection |
| send the closes later, with the agent's keepalive | about 9 requests leave the burst, or 4%, and none is saved. It has the same problem with failed opens |
| keep handles from push to push | unsafe. After a restore in place, the handle has a deleted inode, and SFTP version 3 has no inode number. Equal sizes prove nothing, since entries have equal lengths |
| shorter paths | SFTP has no working directory, and the remote's own path is about 400 of a push's 7,000 bytes |
| hold back the channel's window, so that sshd sends all replies of a batch at once | the client cannot know when the batch has ended, and `x/crypto/ssh` does not expose the window |

## Wrong guesses

- The number of requests seemed to be the cost. On a saturated server, halving it gains about a tenth. What remains is in batches and fsyncs.
- Window adjustments and channel opens were suspects. A warm push opens no channel, and the client adjusts the window only after 96 KiB of replies.
- `bkv-bench storm` seemed to measure the servers on one machine. It added up clock ticks, which rounded most processes down to 0, and reported 0.06 s for about 0.3.
