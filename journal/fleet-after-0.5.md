# The fleet after release 0.5

## The questions for a cluster

1. Where does the time of 3,000 warm small pushes go after the fixes that followed release 0.5, and after the changes for speed? One machine holds 1,000 pushers, which then compete with the servers for its cores.
2. Do 3,000 watchers recover from an outage, a restore and an empty disk within their targets? A login storm and a fill behind 100 commits a second need the whole fleet.

The smallest cluster for both is that of [three-thousand-labs.md](three-thousand-labs.md): two servers and 15 clients, with 8 cores each.

**Stated before the first run:** a round is void only if a machine was lost, or the machines' releases were more than 0.5 s apart. A round in which a host takes 10% or more of a server's CPU time is reported with that share.
A server whose host takes 10% or more in most rounds of a run is replaced before the next run.

## The machines

All had AMD EPYC processors and BBR. The link had 40 ms, 200 Mbit/s for each server and an MTU of 60,000, and was tunnelled on the same cores. OpenSSH 9.2 ran under `SCHED_BATCH` on journalled ext4, without a chroot.
[benchmarks.md](../docs/benchmarks.md#across-machines) has the commands. [where-the-time-goes.md](where-the-time-goes.md#the-limit) counts the limit of the main job as 1.2 s.

## Where the time went before the changes for speed

Commit 5d267e08, which has the fixes, and then release 0.5, in one run of three rounds each. No host took more than 1% of a server's CPU time.

| p99 of 3,000 warm small pushes, s | 5d267e08 | release 0.5 |
|---|---|---|
| with faults | 2.15, 2.23, 2.35: **1.8 to 2.0 times the limit** | 2.00, 2.25, 2.33 |
| the slowest of those pushes | 2.9, 4.2, 6.9 | 3.0, 5.5, 6.1 |
| without faults | 1.98, 1.83 | 1.98, 1.96 |
| first pushes | 4.49 | 4.16 |
| the floor | 0.60, 0.95, 0.62 | 1.51, 0.98, 0.63 |

So the fixes cost nothing that this cluster can show, and most of the 2.5 to 8.4 s of the earlier clusters was their hosts' doing.

| 5d267e08; seconds from the release: half; 90%; last | the best round | the worst | first pushes |
|---|---|---|---|
| the process has planned its push | 0.17; 0.28; 0.48 | 0.16; 0.27; 0.57 | 0.45; 0.62; 1.03 |
| round trip 1 has ended on both servers | 0.77; 1.22; 2.39 | 0.94; 1.58; 6.82 | 3.12; 4.05; 4.45 |
| the entry is on the first server | 1.47; 1.76; 2.81 | 1.54; 1.98; 6.87 | 3.20; 4.14; 4.50 |
| exit | 1.64; 1.88; 2.85 | 1.74; 2.08; 6.91 | 3.30; 4.21; 4.55 |
| the long tail, from 90% to the last | 1.0 | 4.8 | 0.3 |
| until 90%, the first server: computing; waiting for its disk; idle | 74; 14; 12% | 73; 16; 11% | 83; 10; 7% |
| the second | 66; 10; 24% | 72; 12; 16% | 79; 9; 12% |
| their links, inbound, of 200 Mbit/s | 46 to 51% | 50 to 54% | 33 to 36% |
| a client machine: computing | 35 to 66% | 35 to 64% | 32 to 57% |
| black holes; resets among the slowest 30 | 21; 9 | 18; 7 | |
| connections that were replaced; faults | 80; 93 | 292; 150 | 70; 0 |

**Up to 90%, the servers are busy:** a push costs each about 4 ms, and the floor 1 ms. In a profile of one round, sshd and its SFTP server had 69% of the samples, the tunnel 10%, kernel workers with the loop device 7%, and a kernel thread of the virtual machine 6%.
No function of sshd stood out, and the logins for replaced connections were visible in it. **The last pushes had a fault,** and waited for TCP's next retransmission or for a login.
Even without a fault, 1,100 to 1,400 pushes suspected their connection in the link's first queue, and 100 to 120 replaced it.

## After the changes for speed

Release 0.5 and commit 4bbd9185 ran in turn, three runs each of two rounds. The labs now logged in as an account other than root, which gives sshd its usual three processes for each connection. No host took over 1% of a server's CPU time,
no round was void, no push failed, and every value was on each server. One further run of the new code was aborted before its first push, to fix my script.

| p99 of 3,000 warm small pushes, s | release 0.5 | 4bbd9185 |
|---|---|---|
| with faults | 2.41, 2.08; 2.48, 2.08; 1.86, 1.98 | 2.94, 2.15; 2.36, 2.70; 2.65, 2.37 |
| their median, and its multiple of the limit | 2.08; 1.7 | **2.51; 2.1** |
| the slowest of those pushes | 3.2 to 7.1 | 3.5 to 6.2 |
| without faults | 1.84, 2.34, 1.98 | 1.76, 2.26, 1.90 |
| first pushes | 7.79, 4.08, 5.29 | 3.45, 3.63, 3.34 |
| the floor | | 0.91, 0.83 |
| core-seconds of both servers, without faults | 24.7, 26.8, 26.1 | 22.5, 27.9, 25.0 |

**The main job did not get faster. With faults it is 0.4 s slower than release 0.5,** and three of its six rounds miss 2.4 s. First pushes gained, and so did the watchers below.

| 4bbd9185; seconds from the release: half; 90%; last | the last round | the worst round |
|---|---|---|
| the process has planned its push | 0.16; 0.26; 0.41 | 0.16; 0.25; 0.41 |
| round trip 1 has ended on both servers | 0.75; 1.41; 5.63 | 0.73; 1.33; 3.73 |
| the entry is on the first server | 1.29; 1.60; 3.92 | 1.21; 1.70; 5.18 |
| exit | 1.56; 2.03; 5.76 | 1.39; 1.84; 5.22 |
| the long tail, from 90% to the last | 3.7 | 3.4 |
| until 90%, the first server: computing; waiting for its disk; idle | 70; 13; 17% | 80; 10; 10% |
| the second | 73; 9; 18% | 72; 9; 19% |
| their links, inbound, of 200 Mbit/s | 47 to 48% | 45 to 49% |
| a client machine: computing | 41 to 54% | 39 to 64% |
| disk writes for each push and server | 4.5 to 4.9 | 4.4 to 4.9 |
| black holes; resets among the slowest 30 | 27; 3 | 27; 3 |
| a server's connections; 6,000 include every standby | 5,901 to 6,126 | 4,459 to 4,666 |

### What stands in the way of the main job

- **Up to 90%, the servers' processors, as before.** 42 requests instead of 58 did not lower their time measurably. [A request costs 5 µs](sftp-requests.md), a batch 80 and an fsync 120, so the estimate that half the requests would gain 0.7 s was wrong.
  What was saved went into the keepalives and pings of the new stall detection: every push of a burst now reports a stall, against a third of them in 0.5.
- **The black holes.** Without faults both builds are equal, so the loss is in the tail. Under load a black hole now waits 1 s, and then for a further lost segment. [Detecting it sooner](fresh-stall-timeout.md#at-full-size-this-was-a-regression) replaced hundreds of live connections, and cost more.
- **Missing standbys.** After slow logins an agent postpones its standby by one to two minutes, which is what makes a server's return fast. In two of the first rounds half of the labs had none yet, and those were the rounds of 2.94 and 2.65 s.
  The four rounds with nearly all standbys took 2.15 to 2.70 s, so that is not the whole loss. The two causes were not measured apart.
- **First pushes** take 1.6 to 2.0 times a later one, against 1.7 to 4.2 in 0.5 and a target of 1.3. [The barrier, the lock file and four fsyncs of directories](push-operations.md#first-pushes) remain.

### A slow disk, and the first version

| one run each | p50, s | p99, s | failures |
|---|---|---|---|
| 4bbd9185 with faults at 1,000 IOPS, after 45 idle seconds | 11.4 | 12.6, against a target of 10 and 16.5 on the earlier cluster | none |
| its first pushes, without faults | 11.2 | 13.4 | none |
| f4ad647, which has no agent: first pushes without faults, on the usual disk | 48 | 125 | 1,656 of 3,000, of which 895 exited 5 |

At 1,000 IOPS the disk got about 4 writes for each push, which alone take 12 s. One machine had shown 3, so the calculated 9 s was too low; I did not find the fourth.
f4ad647 read 3.7 GB of indexes in that burst. I ended its run there, without a round with faults or a comparison of the values.

### On one machine

An otherwise idle machine of 32 cores ran release 0.5 and 2b4cd3e2 in turn, with the command of [cost-of-the-fixes.md](cost-of-the-fixes.md). No push failed, and no value was lost.

| p99 with faults, s | release 0.5 | 2b4cd3e2 |
|---|---|---|
| 300 standard pushes; the floor took 0.71 to 0.73 | 1.08, 1.28, 1.40 | 1.17, 1.18, 1.15 |
| their first pushes, without faults | 1.71, 1.58, 1.55 | 1.18, 1.22, 1.12 |
| 1,000 small pushes | 1.29, 1.18, 1.01 | **1.53, 1.62, 1.50** |
| the clients' CPU time for each of those, ms | 25.5, 20.6, 20.7 | 28.3, 28.0, 26.2 |
| their first pushes, without faults | 4.33, 3.79, 3.67 | 2.62, 2.20, 2.28 |

So the suspected regression of 1,000 small pushes is real. Their median rose too, and the clients' CPU time is the bottleneck there. A push now replaces one local file durably, with a rename and two fsyncs (TC5), and 1,000 labs share one file system here.
That was my guess, and it [explains about 1 ms](durable-write-in-place.md). With 200 labs on each client machine, the clients' CPU time rose by about a twentieth.

## The recovery of 3,000 watchers

The watchers made 100 commits a second at Zipf rates, and one sync in twenty was to get a connection fault; 7% did. Each column is one run. Release 0.5's figures are from an independent check on noisier hosts, without connection faults.
22177015 has the fixes and [one login for each lab](login-storms.md). f174326c adds [the faster healing](fleet-healing.md), [the fresh stall timeout](fresh-stall-timeout.md) and the cheaper push. No host took over 7% of a server's CPU time.

| seconds until every lab was saved again | release 0.5 | 22177015 | f174326c | target |
|---|---|---|---|---|
| one server returns from a power loss of 3 minutes | 111 | 22 | not run | 60 |
| both return from a partition of 2 minutes | 76 | not run | 26; 36 with 7 labs that failed once more | 60 |
| after `repair --admit --quick` of a backup that is 6 minutes old | 359 | 196 | 153 | about 95: a **miss** |
| of which until the server was in service | | 159 | 128 | |
| after `repair --start` on an empty disk, by the watchers alone | no progress in 290 | 741, for 1.4 GB | 274, for 1.0 GB | |
| of which until the server was in service | | 645 | 244 | |
| the mean rate into that server until then, of 200 Mbit/s | | 33 | 50 | 100: a **miss** |
| a server's most connections | 10,500 | 7,538 | 6,603 | 6,100: a **miss** |
| a watcher's most memory, MiB | 185 | 71 | 60 | 64 |
| p99 from a commit until it is saved, without a server's fault | 1.1 | 1.98, over 67 s | 0.47 over 46 s, and 0.51 over the next 76 | 0.5 |

After each run, every commit and value was compared with a clone of each server alone: 171,477 and 98,902 commits, and none was lost.

### What stands in the way

- **A restore.** The repair ran on a client at 40 ms. Its 128 s were: 28 for the admission, during the login storm of the restarted sshd; 49 to copy 500 MB; 22 to compare the listings; 9 to hash the newest uploads; and 18 to sync the files, update the marks and fence 3,000 records.
  The copy's floor is 17 s. The other phases each take at least one request for each ref or pack, and wait behind the fleet's own.
- **A fill.** One watcher copies within 64 MiB, and its windows alternate between reading moves, copying slices and appending moves. In 15 s the server received between 13 and 99 Mbit/s. The labs meanwhile added about 2.5 MB/s.
- **The backlog is sent again, twice.** An unsaved upload from before a new epoch is never trusted, and both the admission and the return begin one. In the first run the labs sent 1.8 GB after the return, at the link's limit, and the busiest lab 495 MB.
  The store ended with 4.0 GB, against 1.4 GB at the admission. That rule closes a known loss, so it stays.
- **Connections.** Those uploads fill the link's queue, and labs then replace live connections whose resets are lost. sshd ends them after a minute. Outside that minute the peak was 6,153.
- **For about 2.5 minutes after an outage the p99 is 1.0 to 1.7 s,** as the standbys log in late on purpose, and a fault then costs a login.

### What the first run found

One machine had shown none of these.

| finding | outcome |
|---|---|
| After the copy, the watchers took 365 s for the return to service, at 15 pack directories a second | a tenth of the requests, and longer steps |
| 18 heartbeats said that the intact server had lost data | fixed: they had not read both snapshots |
| `remote status` showed a server with 1.9 of 2.2 GB as 0% replicated | fixed |
| The busiest labs met their next fault before they had a standby again | fixed |
| A lab's push state grew to 1 MB during 2,000 partial pushes, and cost each push 0.3 s | [open](push-state-in-long-outages.md); a smaller encoding was unsafe beside release 0.5 |

My own mistake cost that run 4 minutes: the benchmark's barrier file stayed in the emptied directory, and the admission rightly refused it.

## Checks of the result

| check | commit | result |
|---|---|---|
| 10,000 new simulated schedules of all kinds, from offset 120000000 | 2b4cd3e2 | none failed |
| `bkv-bench history --sftp --agents` on sensor data, with disk loss, bit rot, `gc`, copies and dates; two runs | 4bbd9185 | 15,171 operations, no violation |
| the same with self-healing, partitions and watchers | 2b4cd3e2 | 8,282 operations, no violation |
| a first run with disk loss and bit rot, beside 24 simulations | 2b4cd3e2 | **incomplete:** a `repair` of 31 MiB made under 120 KiB/s under the injected faults, and exited 5 after the workload's limit. Its 5,932 operations broke no other promise. 5d267e08 passed two such runs. [A later reproduction](bugs/0.5/long-wait-outlasts-a-quick-race.md) found a cause |
| an independent recorder, with power losses, disk faults, restores and watchers | 4bbd9185 | 11,721 commands. It flagged one `gc` that exited 8 for a server whose repair had indeed not finished, and nothing else |
