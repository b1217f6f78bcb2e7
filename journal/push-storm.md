# The push storm

## The problem, and the limit

300 processes each push 0.87 MB to two servers, over 40 ms with 6% of requests failing. The first
version that saved every push is the tag `baseline` (f4ad647): p99 1.06 to 1.37 s in six runs, at 1.9
to 2.8 times its floor.

| resource, on one 32-core machine | need | time |
|---|---|---|
| process start, one round trip and 0.87 MB at 12.5 MB/s | | 0.12 s |
| one disk for both servers, at about 1.7 GB/s | 520 MB | 0.3 s |
| CPU of the floor, and of the final push | 5 and 13 core-seconds | 0.16 and 0.41 s |
| round trips after the upload: size check, then commit and read-back on each server | 5 | 0.21 s |
| retries among those, at the 99th percentile | about 2 | 0.08 s |

The floor is bound by the disk, at 0.41 to 0.46 s. A push that keeps I3, I4 and the commit order adds
the last two rows, so its limit is about 0.7 s. The final version takes 0.78 to 0.80 s.

## Attempts on one machine

Each row compares a commit with its parent on an otherwise idle machine, alternately, three runs each.
A figure is the median of a run's rounds; the range covers the three runs. The host was shared, and its
load differed between rows.

| change | p99 before, s | p99 after, s | kept |
|---|---|---|---|
| One thread and no garbage collection in a push (486111e, against `baseline`) | 1.09 to 1.37 | 0.97 to 1.02 | yes |
| Release the second server's lock during the first server's commit (972a109) | 0.94 to 1.03 | 1.00 to 1.01 | no |
| The rollback copy in the lock's name, not in a file | 0.94 to 1.02 | 0.83 to 0.87 | yes |
| The server runs at most 8 bulk syncs, so small ones pass | 0.87 to 0.92 | 0.83 to 0.92 | yes |
| Exit without waiting for the lock's deletion (04a3e05) | 0.82 to 0.94 | 0.79 to 0.83 | no |
| Send size checks and read-backs twice (b9e69c0) | 0.91 to 2.10 | 0.97 to 1.50 | no |
| Start the second server's upload two round trips later | 0.85 to 0.96 | 0.78 to 0.99 | yes |
| all of them, against `baseline` | 1.06 to 1.23 | 0.78 to 0.80 | |

- Before `baseline`, values were stored uncompressed: zstd's fastest level skips entropy coding when it
  finds no matches, as in numeric text. Forcing it halved every push, and the floor with it.
- A profile showed 23 of a push's 57 ms of CPU in the collector, the scheduler and thread creation. The
  rest is flat: process start, page faults and about 32 requests.
- I first took the slow lock deletion at the end for the tail, and moving it gained nothing. The access
  log showed the real cause: no commit was acknowledged before 0.57 s, because the disk was serving five
  unshared syncs for each push and server. Three of them belonged to the rollback file.
- The limit on bulk syncs lowered the median from 0.78 to 0.67 s. It also lowered the floor from about
  0.52 to 0.43 s, so the ratio to the floor improved less than the time.
- Not waiting for the deletion gained about 3%, and left 4 locks behind in 1,800.
- The runs with duplicates met a busy host, so they were repeated on separate machines, below.

## Attempts on 32 machines

Two servers and 30 clients, with a real 40 ms round trip. The four builds took turns, four rounds each.

| 300 pushers | p99 of each round, s |
|---|---|
| without the head start | 1.74, 1.62, 1.56, 1.80 |
| with the head start | 1.54, 1.73, 1.63, 1.45 |
| reads sent twice (b9e69c0) | 1.72, 1.62, 1.66, 1.43 |
| commit entries sent twice as well (d996a36) | 1.75, 2.00, 1.76, 1.75 |

I had expected duplicates to remove two round trips from the tail. But the tail is the slowest uploads,
of which few also meet two faults, and a doubled record is read by everyone.

| 3,000 pushers, one run each | p99, s | failures |
|---|---|---|
| first attempt, on 22 machines; floor 11.0 s | 110 | 989 |
| the server limits its connections, and a client shares one hedge and one ping; floor 9.5 s | 34.8 | 0 |
| a slow push reads back from a newer checkpoint | 26.0 | 0 |
| one step of upkeep in 16 runs during a burst | 24.5 | 0 |

The first attempt was a congestion collapse: each unanswered request was hedged on a new connection
until the servers had no descriptor left for files. In the third, 371 steps of upkeep sent more requests
than the pushes; in the fourth there were 52. What remains is 2.9 GB of the record read back, and a fifth
of the uploads sent again after TCP pauses that looked like stalls.

## Larger pushes

200 pushers of 3.5 MB, on a machine in use by others:

| split | p99, s | requests |
|---|---|---|
| into parts above 2 MiB | 2.25 to 2.40 | 15,000 |
| the same, with the last values in a part of their own | 2.56, 3.01 | 21,000 to 25,000 |
| **one slice up to 4 MiB** | 1.63 to 1.75 | 6,600 |

600 pushers of 24 commits (2.1 MB) to the remote of a million pushes took 3.32 and 3.32 s, 1.55 times the
floor. Under other load they took 6 to 8 s, and I suspected the switch to all cores after 3 s. Switching at
the first garbage collection instead gave 3.93 and 3.42 s, so it was dropped. Each server's upload walks
the trees and copies the records separately; sharing that would save about 7 of a push's 49 ms of CPU.

## Telling a dead server from a busy one

| rule | result |
|---|---|
| 0.6 s of silence while the other server answers 3 pings | 2 false `partial` in 900 pushes |
| scaled by the other server's slowest reply | none false, but 5.2 s to `partial` under load |
| separate limits for no connection, no first reply and later silence | 1.2 s under load; 123 false in 600 over SFTP, where pings wait behind the login |
| **the same, with 5 s over SFTP** | none false; 0.8 to 0.9 s |

A server that was killed at the peak still cost 2.8 s, since the client waited for three refused
connections of one request that was backing off. With one refusal it is 1.8 to 2.1 s.

## Not built

| idea | expected gain | why not |
|---|---|---|
| Pipeline each check behind its append | 3 round trips | I3 and I4 would rest on the order in which a server runs requests. |
| Commit on both servers at once | 2 round trips | Racing pushes would split the pair, and the second record could not note the first's position, by which a restore is noticed. |
| Put the slice in the data file | 4 requests, 2 syncs | Walks of slice headers could no longer be coalesced. |
