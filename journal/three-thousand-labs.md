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
