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
