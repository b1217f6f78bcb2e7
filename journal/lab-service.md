# Imports and exports in the watcher

## Problem

Each lab needed two scripts and a scheduler. Every import read every byte, `sync` said "In sync" while results were only staged, and an
export after a plain `fetch` gave the old calibration with exit code 0.

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| How to notice a file | a periodic scan | File notifications miss writes on NFS and SMB, and overflow. They would need the scan as well. |
| Where the stat cache lives | a tree in the record, whose entry covers the metadata and the recorded version | A separate file must be invalidated by `reset`, exports and replaced directories. This entry ceases to match by itself. |
| A write within the timestamp's resolution | no entry for a file that is under 3 s old when it is read | Comparing with the cache's own time, as git does, assumes that both are on one file system. |
| Who uses the cache | only the watcher | `bkv import` stays the way to find a write that changed no time, and to replace a corrupt local record. |
| Staged changes of a user | commit only the import, in its own durable step | `import` and then `commit` would push a user's draft, and a kill between them leaves results staged. Refusing would let one forgotten `put` stop a lab. |
| Growing files | read once for each interval | Every 2 s would be 43,000 commits a day. |
| Following a branch | a lazy fetch and an export | A merge downloads the history and makes the lab's branch contain every lab. |
| Deleted calibrations | delete only recorded files | `--delete` reports each of the instrument's own files for ever. |
| `push OLD:approved` | exit 3 | My first version exited 0 with "Already saved", since the branch contains that commit. The analyst would believe that the old calibration is back. |

## Numbers

On 4 of 32 shared cores. Single runs, unless a count is given.

| idle scan of 100,000 files in 400 directories | wall time | CPU | read from the store |
|---|---|---|---|
| `bkv import`, which reads every file (three runs) | 0.51-0.55 s | | |
| the stat cache | about 0.25 s | about 0.9 s | 34 MB |
| **and a checksum in memory for each unchanged group of 512 files** (`BenchmarkIdleScan`, mean of 40) | 0.13 s | about 0.4 s | none of the three trees |

I expected `lstat` to dominate at once. It does only with the second step: three tree lookups for each file read more bytes than the files had. The first
scan after a start or a commit still makes them.

With a heap limit of 32 MiB, a watcher's peak resident memory was 41 to 44 MiB in the run below. With 100,000 files it was 46 and 70 MiB in two idle runs, of
which 23 MiB were anonymous at the end, and 75 MiB for their first import. **The target of 64 MiB is missed at that size.**

**A follower's traffic misses its target of 25 KB.** With 50 labs, 24 commits each a day and a daily merge, over HTTP, in format 2 and without maintenance, an approval
cost 280, 22 and 325 KB on three days, against about 1 MB for a pull. An idle poll cost 32 KB. I did not break those down.

**Faults.** 12 labs ran 30 simulated days of 2.5 s against two OpenSSH servers, with 113 kills of watchers, an outage of each server, logs rotated by renaming and by
truncation, and a daily merge and approval. A new clone of either server then had every byte of every directory, `verify` passed, and each lab had the last calibration.
`TestKilledWatchersSaveEveryLineOfARotatedLog` is the small form. No disk was bounded, because `gc` does not exist yet.

Under Wine 8.0, a watcher saved a growing log and followed an approval. The systemd unit was not started.

## Format 3: the remaining costs

Single runs on a busy machine, unless a count is given.

| cost | before | change | after |
|---|---|---|---|
| stored for 600 B appended to a plain log of 330 KB (mean of 40, then of 99) | 63 KB | read back for any delta | 19 KB |
| | | **and for the unchanged chunks of an edited value** | 2.1 KB |
| the same at 10 KB, and at 40 KB | 4.8 and 10 KB | both | 2.0 and 1.6 KB |
| an approval after a merge of 50 labs, by separate commands | 17 to 59 KB, of which up to 39 were the labs' heads | no eager history | |
| the same in one process, on the second day | 190 KB without the eager history | **new download sessions after a fetch** | 15 KB; 13 on the first day |
| peak memory of the first import and push of 100,000 files | 95 MiB | smaller sorters, parts and sets | 78 MiB |
| | | **two threads, and a limit that rises less and falls again** (three runs) | 54 to 55 MiB; 57 with a collection |

**Deltas.** I expected the delta to be all. But once a chunk has ended, the new last one is below 4 KiB, so nothing triggered a read-back, and the finished chunk was sent again with each
append. The cost is about four round trips, and reading the old value from each server: 86 KB of counted reads for that log, against 129 KB sent before. A rename keeps the threshold of 128 KiB.

**Approvals.** Separate commands hid the larger fault. The sessions that download on demand kept the heads that they had at their start, so a watcher looked for each approval's nodes in
the index, and then behind every lab. An approval whose merge precedes any maintenance was not measured again after that fix.

**Idle polls.** A sync reads 1.1 KB and a fetch 2.0 KB, mostly the last entries again, since a power loss can replace them. Reading less would weaken every read, so a watcher instead
compares the sizes and times of `state` and of the ref's record, which decides only whether to transfer. Over HTTP a poll was 4 requests and 40 B for each job. Computed for a month at 30 s,
with a transfer every ten minutes, that is 8 MB for the syncs, and 20 MB with one export. SFTP's replies are about four times as long, which gives about 41 MB; neither figure includes
the framing of SSH and TCP, keepalives or the scrub.

**Measured, the 50 MB are missed.** A first estimate from ten minutes gave 150 MB, but had counted two of the four logins, and no maintenance. A relay then logged the TCP payload of one idle watcher without an export,
in both directions, for 32 minutes before and after the changes. The step ran by itself on a small store, with the scrub off; one whose sweeps are due takes 23 KB more.

| part | measured | MB a month before | after | change |
|---|---|---|---|---|
| a poll, about every 30 s | 312 B for each server | 51 | 51 | |
| four logins, every 19 minutes | 4.9 KB each | 45 | 45 | |
| keepalives, of which 60% are the standbys' | 88 B each, now 72 | 37 | 30 | a request name that fits into the smallest packet |
| a sync, every ten minutes | 4.3 KB | 18 | 18 | |
| a heartbeat, hourly | 6 KB, and 12 KB for connections of its own | 13 | 4 | it uses the kept connections |
| a maintenance step, hourly, with its logins | 135 KB, now 57 | 99 | 43 | a feed is read with 32 KiB first. SFTP sent a request for each packet of the length |
| | | **263** | **191** | |

**The roofline under the documented bounds is 127 MB** without any maintenance: the polls, the syncs and the keepalives as above, and 28 MB for four logins every 30 minutes, which is the limit for a withdrawn key.
The polls alone exceed the target. TCP's headers would add about 90 MB, by calculation, and the scrub of 1.5 TB on two servers each week by 3,000 labs 4 GB.

| not done | would save, MB | weakens |
|---|---|---|
| no standby while idle | 40 | the first push after a pause, which most needs it |
| a keepalive after 40 s | 21 | the time until a dead connection is replaced |
| polling `state` on one server only | 12 | the notice of a server's loss |
| renewal after 21 to 29 minutes | 9 | the spread of a fleet's logins |

## The simulated month

`bkv-bench month --labs 16 --day 6s`: two OpenSSH servers at 40 ms, a `max-size` of 2 MiB, and 21 MB for each lab. A lab takes about 25 processes, mostly of sshd. Runs 5 and 6 have the defaults: 40 labs, and days of 8 s.

| run | transfers | connection faults | kills | collections | largest clone | result |
|---|---|---|---|---|---|---|
| 1 | 2,125 | 344 | 78 | 357 | 11.7 MB | every byte on each server |
| 2, with 18 labs | | | | | | stopped on day 12, at the limit of processes |
| 3 | | | | | | a watcher crashed after day 23 |
| 4 | 1,891 | 110 | 66 | 259 | 10.5 MB | every byte on each server; a watcher peaked at 60 MiB |
| 5 | 5,913 | 410 | 137 | 963 | 7.3 MB | 845 MB, every byte on each server; a watcher peaked at 78 MiB |
| 6, with [smaller buffers](#memory-after-an-outage) | 4,495 | 270 | 166 | 695 | 13.3 MB | the same bytes; a watcher peaked at 64 MiB |

- The crash: after a collection the commit graph was dropped, to be loaded by the next query, and a concurrent query got none. It is now replaced in one step.
- A collection during an outage copied all unsaved data to free a few kilobytes. It now copies a pack only for a sixteenth of it, or to reach the limit.
- A failed collection waited 20 intervals, and unsaved data above the limit was logged as an error.
- A clone still grows to five times its limit around an outage of two days. Logins and the catch-up are not accelerated, so their 20 s are three more simulated days of unsaved files, and the collection
  afterwards needs space for its copy. Every lab was within the limit at the end.

## Memory after an outage

The 78 MiB did not recur in a month of half the length (49 MiB). One watcher with 25 MB every 4 s and an outage of 12 s did show it, and heap profiles at the peak named the buffers. One run each:

| change | peak |
|---|---|
| none: the copy to the returning server holds up to 40 MiB of slices | 79 MiB |
| a sixteenth of that, and a download window of 2 MiB | 61 MiB |
| and 3 instead of 16 items in flight in each pipeline, since those nest | 55 MiB |

Only a watcher with a `watch.toml` uses these sizes. The first import of 100,000 files took 2.5 and 4.1 s, against 2.6 and 3.3 s before. Its peak, 62 MiB, comes from the maintenance that indexes the push.

## Followers

600 followers need about 7,500 processes, so 150 ran. All were stopped for longer than their interval during each approval, and continued together, so that they polled at once. The scrub was off.

600 then ran as the export jobs of 600 lazy clones in one process, with 1,200 real SSH connections and their ordinary jittered polls, at a load of 85 to 100. The pair had 3,000 labs and 147,173 pushes, and each of three approvals
merged 50 labs. Every file was right. From the start of its poll, a follower took 0.50 s at p50, and at most 0.68 s. In the 40 s of an approval the servers sent each 22.6 to 23.1 KB, and received 4.7 to 4.8 KB, with SSH's framing.
600 separate watchers, or 600 simultaneous polls, were not run.

## Each role's month

A month of each role, from the manual alone, lost nothing and gave no wrong answer. The manual lacked these cases:

- After a rebuild from the offsite copy, a lab that has evicted newer values saves nothing more. A new clone and `import --force` end that in seconds. `repair --accept-loss` also does, but hashes both servers.
- A second rebuild from the same copy is refused by every clone that has used the first, since the copy does not know that pair.
- The revert of a lab's day conflicts on its growing log. It also downloads the whole history, since a commit's time bounds no ancestor's.

`metrics` ran the whole status: 7.1 s and 29 MB with 3,000 branches, of which 3.1 s were the headers of 8,192 pushes, 1.1 s the listings, and 1.3 s the clone's own heads. Running those concurrently
would still have cost 8 GB a day, and grown with the store. Above 256 refs it now checks the 64 newest pushes, so older damage shows only with maintenance or `remote status`. Reading half of the heartbeats
from each server, beside the records, took `--branches` from 2.0 to 1.2 s. `du` of a million keys stays slow in a new clone: a tree node has no totals, and no hash may change.

## A month on a long history

`bkv-bench month --history 35000 --labs 5` passed with seed 1 at 8ab3b144, and with seed 2 at b5bb93c5: no watcher logged an error, and each server had all 105.6 MB.
The largest clone had 7.5 and 6.8 MB under a `max-size` of 2 MiB, and the largest watcher 54 and 59 MiB. Five labs on a busy machine say nothing about 40.
