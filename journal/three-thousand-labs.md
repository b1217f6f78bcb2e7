# 3,000 labs on separate machines

## The question

Do two servers of 8 cores meet F1, F2 and F4 with 3,000 real clients, and does a server's power loss at the peak lose anything?

One machine with 32 cores cannot say. It holds 1,000 pushers, whose agents, pushes and `sshd` processes then compete with the servers for its cores.
At 1,500 it cannot create further threads. A warm small push costs a client about 20 ms of CPU time, so 3,000 of them need 60 core-seconds. The smallest
cluster that keeps this below half a second has the two servers, and 15 clients of 8 cores with 200 labs each.

## The first run

Commit 5008eba6; 40 ms, 200 Mbit/s for each server, an MTU of 60,000, and OpenSSH 9.2. The network is tunnelled on the machines' own cores, processor speeds differ
by up to a factor of 2, and the servers' hosts took 10 to 45% of their CPU time. The floor's processes missed their start time, so it has no figure.

| 3,000 warm small pushes | p50, s | p99, s | false `partial` | core-seconds of both servers |
|---|---|---|---|---|
| each branch's first | 8.9 | 26.5 | 1 | 272 |
| with faults | 6.9 | 20.6 | 23 | 297 |
| without | 7.7 | 11.0 | 6 | 111 |
| with faults; 2,800 labs | 5.6 | 13.4 | 2 | 218 |

Nine of the 15 machines completed the comparison of their values, and found no loss. One had stopped earlier, at a maintenance process that had not ended.
On five, a clone of the check exited 6: 720 concurrent logins had starved it for 30 s. So F2 was not attempted.

The servers spent most of that time on logins, although every lab was warm. About 15% of the pushes replaced a live connection whose packets were late, and their agents then logged in
at once, in the middle of the storm. The accept queue overflowed 227,000 times in 21,500 logins.

That leaves a second question for the same cluster: does a login that dials again pass the full queue, so that 3,000 cold pushes queue instead of failing?
On one machine the clients and the listener share their cores, and the queue hardly overflows.

## Logins that queue

A host with a full accept queue drops SYNs. It also drops the last segment of a handshake that it has begun while the queue had room. The client then takes itself for connected, and TCP repeats its
version string at doubling intervals: seven tries in 30 s. The second login that raced it had four times the wait of the first, so the unlucky clients tried ever more rarely.

A login now closes a connection whose first segment is unacknowledged after 0.5 s, and dials again. Only a queue that alternates between full and not full gives that pattern, so it also proves that sshd
makes progress, which a stopped listener or a dead host cannot imitate. A firewall that passes only handshakes can, so the proof expires after four retry timeouts.

| 3,000 cold standard pushes of sensor data; one round, no limit on the rate | p50, s | p99, s | logins on the first server | failures |
|---|---|---|---|---|
| the floor | 12.9 | 18.2 | | 0 |
| without faults; each branch's first push | 17.7 | 26.0 | | 0 |
| with faults | 19.2 | 28.7 | 3,800 | 1 false `partial` |
| the first server loses power after about 10 s, and returns 30 s later | | 20 to 21 on each machine | | 0 |

All 12,000 clones of the two checks succeeded, and every value was on each server. The false `partial` was that of a lab behind the benchmark's fault proxy, which hides TCP's evidence.
At the power loss, 620 pushes had exited 0, and that server alone listed each of them afterwards. The other 2,380 exited 5, and one more push saved them.

## Warm storms

The third question for the same cluster is which of the client's reactions to a slow server add to its load: replaced connections, keepalives or maintenance steps.
That needs the queues of 3,000 connections behind one link. A build with switches changes them between the phases of one run.

These machines were faster than those of the first run, and their hosts took under 10% of the CPU time. The build is 8be1caf7 with switches, and runs no maintenance unless a row says so.
Each figure is the p99 of one phase of 3,000 warm small pushes at 200 Mbit/s. Logins are those of the first server in each such phase.

| variant | without faults, s | with nftables faults, s | logins |
|---|---|---|---|
| unchanged | 5.21, 4.90, 4.99 | 5.99 | 640 to 1,180 |
| keepalives at half of the wait so far | 4.82 | | 970 |
| no early race against the standby | 3.75 | | 480 |
| no race for 1.5 s | 3.55 | | 80 |
| the same with fewer keepalives | 3.87, 3.23, 3.61; with maintenance 3.41 | 3.72 | 120 to 220 |
| a slow ping delays the replacement; fewer keepalives | 4.53 | 4.96, 4.39 | 910 to 1,080 |
| the same, and no early race if both servers are late | 4.62 | 3.89 | 370 to 760 |
| **a slow ping delays it, fewer keepalives, and no early race** | 3.32 | 3.42 | 160 |

The early race began once an acknowledgement was two *minimal* round trips late, provided that a standby made it free. It is not free: a winner costs a second upload as a side file, a new pack, and the login of the next standby.
I expected the ping's own duration to reveal the congestion, and to make that race harmless. It gained only 10 to 25%, probably because a ping also passes quickly between two bursts.

The early race had been added for 300 standard pushes with faults, so that case was alternated too, at 2.5 Gbit/s:

| | p99, s | slowest, s | repeated requests |
|---|---|---|---|
| unchanged | 1.00, 0.87, 0.92 | 1.36, 1.33, 1.19 | 131, 182, 236 |
| the chosen variant | 0.84, 1.05, 0.81 | 1.07, 1.08, 1.07 | 75, 88, 44 |

So the early race is deleted. The program spaces its keepalives at a third of the wait, up to 0.3 s; the switch had 0.45 s in the last five rows, which is too close to the timeout of a keepalive.

One of the 63,000 small pushes was a false `partial`, after 0.84 s: both connections to one server were unacknowledged, and a SYN was lost. "A kernel acknowledges under any load" holds for the host, but not for
its link. That timeout now grows with the other server's waits.

**Maintenance.** Every sixteenth saved push starts a step, but simultaneous pushes read the same count. In one storm of sixteen, all of them would have started one, each with two logins (95 of 95 in the new test).
Past 1,024 unindexed pushes a step also ran inside the push. A push whose turn it is now asks how many pushes have overlapped it, and starts a step with a probability of 4 divided by that.

## Watchers, and the servers' scheduling

On the same machines, with those changes and [fewer requests](push-cost.md), 3,000 watchers made 937 commits a second for 45 s, in 27,700 syncs of which 5% lost a connection. The p50 was 0.31 s and the p99 1.46 s;
no sync failed, and every value was on each server. The first server was 34% idle. A run at 100 commits a second was void, as eight machines missed its start: 3,000 watchers need over two minutes to log in.

The next run alternated sshd's scheduling policy, with 2,800 labs, since one machine had stopped at a long scrub. With `SCHED_BATCH` and faults the p99 was 2.78 and 3.13 s, at 34 and 42 core-seconds; by default and without faults
it was 2.88 s at 44. The other phases are void: the second server's host took 25 to 85% of its CPU time, and once froze it for 7 s. In those two phases 388 and 26 pushes exited 5, most after 0.8 to 1.9 s without an acknowledgement.
That is the documented timeout of a silent host, and the benchmark counts it as a false `partial`. So the figures need one more run on other machines, which is the last question for a cluster: F1 beside its floor, and F4 at 100 a second.

## A server that its host starves

The last cluster ran 293a4f1e, and its second server's host took 15 to 55% of the CPU time throughout. The floor's processes could not log in within two minutes, and the watchers missed their start, so both questions stay open.

| 3,000 warm small pushes | p99, s | exit 5 |
|---|---|---|
| each branch's first | 6.7 | 0 |
| with faults | 18.6, 49.3 | 10, 825 |

Later phases lost their common start. Fourteen machines found every value on each server; on one, a clone of the check exited 6.

So **overload still feeds itself if one server freezes for about a second at a time.** Its connections are then replaced, and it got up to 3,000 logins in a phase, against about 150 on the other server. Both bad runs had their
starved server in second position and the build with fewer requests. I did not rule out that the load itself causes the stolen time, through the page faults of each login. Not tried: a budget of logins for each agent, and letting a replaced connection drain instead of closing it.
The local way to reproduce it would be to stop an sshd's process group for a second at a time, although its kernel then still acknowledges.

The roofline of F1 is about 1.2 s: 3,000 times 6.1 KB take 0.7 s at 200 Mbit/s, and 3,000 times 1.7 ms take 0.65 s on 8 cores, besides three round trips, the start of the process, and a fault's 0.4 s. The servers used 5.5 to 7.5 ms for each push, with the tunnel.

## The questions for the next cluster

Where does the time of F1 go at full size, beside its floor? And does a lab that waits for its established connections, instead of logging in, end the overload under a server that freezes?
Both need the queues of 3,000 connections, which one machine cannot hold. [where-the-time-goes.md](where-the-time-goes.md) has the answers.

The last cluster repeats F1, F2 and F4 on the code of the final check, with a server's power loss, and pushes the watchers past their peak.

## The last cluster

Commit 23bbe289; [performance.md](../docs/performance.md#3000-labs) has the figures. Three runs before it were void: one server's host was so slow that the floor's and the watchers' first logins took over two minutes, so that machine was replaced.

- **The watchers did not collapse.** Offered 2,500 commits a second, the labs made 1,976 and saved them in 1,020 syncs a second, with the servers 68 to 75% busy and their links at 149 of 200 Mbit/s. A higher load was not offered, so the peak is not known.
- **At 100 commits a second the p99 is a fault's time.** The typical save takes 0.22 s, and one with a fault 0.72 s. Faults hit 4.4% of the syncs, so a p99 of 0.5 s needs a black hole to cost under 0.3 s, which its detection and its confirmation by TCP already take.
- **The power loss lost nothing.** The first server listed each of the 791 pushes that had exited 0, and one more push saved the other 2,209 within 17 s on each machine.

Both clusters together used about 255 core-hours.
