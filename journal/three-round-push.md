# A push in three round trips

## Problem

A warm push over SFTP took seven round trips and eleven fsyncs on each server, and sent its upload in writes of 4 KiB.
After a connection fault, a login or a timeout used up the 4 s for repeats, and the push went out in parts of a few dozen KiB.

Figures are from `bkv-bench storm --warm` at 40 ms, on one 32-core machine with a load of 40 to 160. Each is the median
of five rounds of one run. Times of the lone push are reliable to about 10 ms; CPU times vary by 10% or more.

## Each change's own gain

Each row adds one change to the row above. Rows 2 to 5 are one build with changes switched off.

| | lone small push, ms | 15 standard pushes: p50, ms | their server CPU, ms a push |
|---|---|---|---|
| e58a721 | 323 | 467 | 32 |
| Large writes, a larger relay buffer in the agent, both uploads at once, the lock listing concurrent with the last commit | 280 | 440 | 21 |
| No directory fsync for locks and existing files | 275 | 473 | 19 |
| Pipelining | 195 | 365 | 20 |
| **Early commit on the first server** | **153** | **302** | 18 |
| Early commit on both servers (9349075, reverted) | 106 | 249 | 19 |

The fsync row is within the noise here; a prototype measured 9.9 to 7.7 ms of server CPU for small pushes. It stays, as
eight more fsyncs cost more on a slower disk.

**Two round trips were rejected.** They gain one round trip, but two racing pushes can each win on one server without any
fault. The second record also no longer quotes the first server's position after the push, which hides a restore of
that server. On 22 machines a prototype gained nothing from them for standard pushes.

## Pipelining

| option | outcome |
|---|---|
| A list of steps on the append, whose results are looked up later (prototype) | Results passed through five functions, and every check had two paths. |
| **A list of requests whose replies end at the first failure** | Chosen. A transport that cannot pipeline answers only the first request, and `CompleteRequests` sends the rest, so all transports share the push. |

A repeated append used to need a read of its marker, one round trip after its size check. The sizes directly before
and after it, on one connection, prove as much. A reset therefore costs the login and one round trip.
Continuing an interrupted append was not built, as its prefix was never acknowledged.

## Write packets

Server CPU seconds for 75 standard pushes, each against 255 KiB in the same run:

| 4 KiB | 32 KB | 64 KB |
|---|---|---|
| 1.14 against 0.88 | 0.94 against 0.89 | 1.00 against 0.93 |

Replies to writes are the only progress that a slow upload shows, so a packet is 250 ms at the rate of the previous push.
The limit was 255 KiB at first. That was wrong: after the link fell from 300 to 0.1 Mbit/s, a push got no reply for 30 s
and exited 6, where e58a721 saved it. The limit is now 63 KiB.

## Sizes prove nothing about content

A restore during a push can remove an append that was already verified. Three fixes were needed, and the simulation
found the fault of each of the first two within 100,000 schedules:

1. Read back both ends of the appends after a failed attempt, whose remains can extend the file again.
2. Do so always, since a copy of the clone can fill the range too. That costs 16 pipelined requests.
3. In the entry that moves the ref, also check the parts that earlier entries of the command have committed.

## Pushes in parts

| change | gain |
|---|---|
| The first parts and segments follow the stored rate; pipelining | 5 MB at 150 ms, cold: 4.94 to 3.08 s; c79c3ca takes 3.41 s |
| Part sizes discount the round trips, a resumed push knows the rate, and the last slice waits for no commit of lengths | 200 MB with 15% aborted: 11.6 to 10.9 s; c79c3ca takes 10.4 s |

The changes within a row were not measured separately. A push of 24 MiB over HTTP at 3 MB/s, killed at 60%, sends 1.09 to
1.11 times its bytes.

## What did not improve

- **Index bytes.** Each of 300 small pushes reads 132 KiB, where 100 KiB was the aim. The second server's tail is read before the entry, for the
  comparison, and again after it, since a power loss can change provisional bytes (I4). An unbroken connection would
  exclude that, but I4 would then rest on the transport.
- **Client CPU.** The profile of a standard push is flat: page faults 27%, system calls 33%, reading the records 9%, and
  encoding the SFTP batches 6%; these overlap. Sharing buffers between the two uploads was not tried.
