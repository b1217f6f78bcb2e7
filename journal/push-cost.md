# What one push costs a server and a client

## The problem

3,000 warm small pushes in 3 s leave each of two servers with 8 cores 8 ms of CPU time for a push, and 25 KB in each direction at 200 Mbit/s. With the host's share and some slack,
the budget is 3 ms and 10 KB. On [separate machines](three-thousand-labs.md) the servers' CPU was the limit. A trace of `sshd` showed about 1,000 system calls for one push.

## The measure

The machine had a load of 50 to 150 on 32 cores throughout, so elapsed times meant little. Each lab had its own agent, and all pushed 3 values of 2 KB at once over loopback. Before and after a round, a script read

| quantity | source |
|---|---|
| CPU time and wake-ups of each `sshd` session, SFTP server and agent | `/proc/PID/task/*/schedstat` |
| SFTP requests | `syscw` of the SFTP server in `/proc/PID/io`: one write for each reply, and five for data |
| bytes and TCP segments in each direction | `ss -ti` on the server's ports |
| CPU time and page faults of a push | `time` and `perf stat` |

Requests and bytes repeat within 2%. CPU times vary by 30%. `TestPushTakesThreeFsyncsAndFewRequestsOfEachOpenSSHServer` counts the replies and fsyncs in the log of `sftp-server`, and limits both.

## The roofline

OpenSSH's SFTP server handles one request for each `poll`, and writes each reply to a pipe. That wakes `sshd`, which encrypts the reply and sends it with `TCP_NODELAY`. A client cannot make either wait for more.
So the cost is linear in the requests: 32 fewer saved about 0.5 ms, which is 16 µs each. The rest, about 0.9 ms, is three fsyncs and the wake-ups of three round trips.

A push appends to five files (pack, index, record, feed, witness), and the confirmation is a sixth append. With three fsyncs, that is 21 requests. The rules need fourteen reads or sizes more, in three batches.
If every read of a file that the batch has open used that handle, a push would take 53 requests, or 1.7 ms. An empty Go program takes 2.2 to 3.8 ms, which bounds the client.

## The changes

Each row adds to the previous one. Figures are for one push and one server, among 20 labs. The writes exceed the requests by about five.

| change | writes of a later push | bytes in, out | sshd + SFTP server, ms | writes of a first push |
|---|---|---|---|---|
| before | 95 | 7,400, 5,100 | 2.2 to 2.4 | 144 to 150 |
| the reads of one file share an open and an fstat; no fstat for an exact read or a later append; concurrent batches share a write | 74 | 6,550, 4,000 | 1.8 to 2.4 | 135 |
| each position is checked once, after the entry; no guessed read of the witness file | 64 | 6,030, 3,650 | 1.8 to 2.0 | 132 |
| no probe; no fsync of the layout's directories | 64 | | 1.7 | 89 to 94 |
| no fstat before an append that cannot have recreated its file | 63 | | | 87 |

A first push takes 8 fsyncs instead of 13, or 10 if the clone has seen no branch. With both servers on one core and 30 labs, alternating three times, a later push took 2.10, 2.08 and 2.19 ms before, and 1.48, 2.07 and 1.91 ms after.
With 120 labs on that core it took 1.3 and 1.8 ms: a saturated server sends more replies in one segment. A first push took 4.4, 10.1 and 8.4 ms before, and 4.2, 5.5 and 6.8 ms after.
A third of the SFTP server's part of that was ext4's search for an inode that was not deleted recently, which only a file system without a journal performs.

`bkv-bench storm --small --warm --pushers 100 --rounds 1` gave those first pushes a p99 of 0.29, 0.38 and 0.31 s, and release 0.4 0.66, 0.52 and 0.63 s. One run before the changes took 0.58 s.
For 40 standard first pushes of sensor data, the figures are 0.50, 0.46 and 0.47 s against 0.60, 0.67 and 0.72 s.

### Why each is safe

- **An exact read.** A read that reaches a bad sector is short, like one at the end of the file, and only the size tells them apart. A read that returns all its bytes needs no size. A short one is repeated with an fstat.
  This showed a bug: such a read had an error of its own, which was retried until the timeout. It now counts as a bad sector.
- **One check of each position.** The specification needs the check after the entry. The one before it ran concurrently, and so stopped no entry reliably. A push without an early upload keeps it, as it may send no entry.
- **The probe** tests the storage and the server program. Whoever named the directory in a snapshot has probed the storage, and a restore or a seeding needs an admission. The login shows OpenSSH's SFTP server by its handles.
  A directory that is moved to unsafe storage behind OpenSSH without a new identity was then not probed by new clones, which was weaker than release 0.4. **The probe is therefore back:** a clone's first push takes 110 requests and 9 fsyncs of a server
  instead of 87 and 8, and one more round trip. Later pushes are unchanged, and the first ones were not timed again. A probe during `clone` would make a read write, and a stored identity of the file system would cost the same round trip and a new file.
- **Directories.** The store directory is durable before its first snapshot. A backup may omit an empty `heads/`, `tags/` or `packs/`, and another client may be between its mkdir and its fsync. So the store directory is still synced,
  unless an entry of a branch shows that an earlier push has done so. The simulation now syncs only the directories that a request asks for.

### The client

An idle agent took 2.2 ms of CPU time a second, which is 6.6 cores for 3,000 labs. Two thirds of that was a timer that adjusted the memory limit ten times a second: each wake-up also starts the runtime's monitor thread.
The limit now follows each collection, and the agent takes 0.7 ms a second.

The push process went from 16.1 to 15.6 ms and from 1,300 to 1,210 page faults (medians of 25, alternating). Its profile is flat, also for a standard push of sensor data:

| part | share |
|---|---|
| exec, the runtime's start and package initialization | 20% |
| the monitor thread and the scheduler | 17% |
| reading the records and encoding the slice | 9% |
| growing the stacks of new goroutines | 7% |
| copying the slice into each server's packets; six writes of state files, none with an fsync; the SSH configuration and keys; JSON's reflection | 2 to 3% each |

Page faults are a quarter of all that. Alone on a link of 40 ms, a standard push takes 0.10 s more than the floor: two round trips, and 20 ms.

## Tried or considered, and not kept

| option | result |
|---|---|
| `sshd` under `SCHED_BATCH`, so that it does not preempt the SFTP server at each reply | 13 wake-ups instead of 31, half the segments, and 0.79 ms of `sshd` instead of 1.15. It is a setting of the server, and was measured only on loopback |
| read through the appending handle | not built: 4 requests, or 4% of the CPU time. The record's handle would stay open across the note, and a failed open would shift the predicted handles |
| take a short read for the end of the file unless it ends at a sector's boundary | not built: 2 requests, but a `state` of such a size would cost every push a round trip |
| compare only the size of `state` | unsafe: two snapshots often have one size, and a power loss can replace a provisional one |
| send a small windowed append with the other batches | one SSH packet fewer, but it overtakes a waiting upload |
| skip the witness's position if it is the clone's own | only the last pusher gains, and the cost of an idle step then depends on who pushed last |
| huge pages for the first 4 MiB of the heap; prefaulting 2 MiB | 14.8 and 15.9 ms against 15.6, within the noise |
| `GOMAXPROCS(1)` before the packages' initialization | the same page faults. Only the environment variable helps, by 5 to 13% |

## Wrong guesses

- The agent's cost seemed to be one wake-up for each reply. Half the segments saved it only 8%; the idle timer was in the measure.
- The push was not the largest load. With 20 to 40 labs, the agents' maintenance steps added 8 KB in and 30 to 45 KB out for each push in most rounds.
- Fewer requests change every schedule of the simulation. Five seeds of CI then failed outside the push: in `gc`, a salvage, an admission and a lazy lookup.
  The last was a pull that did not renew the sessions of a lazy clone's lookups, as a fetch does. They then found a killed push, which has no note, by neither a head nor a feed.
