# Where the time of 3,000 pushes goes

The main job is F1: 3,000 warm small pushes at once, 40 ms, 200 Mbit/s for each server, and a connection fault for one push in twenty. It ran at full size, on two servers and 15 clients of 8 cores each.
[three-thousand-labs.md](three-thousand-labs.md) describes those machines. [benchmarks.md](../docs/benchmarks.md#across-machines) has the commands; `storm-report` prints every figure below.

## The limit

| term | counted as | seconds |
|---|---|---|
| the link of one server | 3,000 times the 6.1 KB of a push's requests, at 200 Mbit/s | 0.73 |
| its processors, at the same time | 3,000 times the 1.7 ms [of an idle machine](push-cost.md), on 8 cores | (0.65) |
| the last push's start and three round trips | 0.02 and 3 times 0.04 | 0.14 |
| a black hole, since the slowest 1% are among the 2.5% that have one | its detection and one more round trip | 0.3 |
| **the limit of this protocol** | | **1.2** |
| any protocol | the 2.5 KB of compressed values, and one round trip | 0.35 |

## After the changes

Commit 23bbe289, on a second cluster with slower hosts. Its four phases with faults had a p99 of 3.14, 2.74, 7.57 and 6.19 s, which is **2.3 to 6.3 times the limit.** On the first cluster, 5b3e0398 took 3.61, 2.63, 3.22, 4.34 and 3.35 s.
These are the best and the worst phase of the second:

| seconds from the release: half; 90%; last | the best | the worst |
|---|---|---|
| the process runs | 0.12; 0.26; 0.89 | 0.14; 0.48; 1.19 |
| it has planned its push | 0.20; 0.34; 0.92 | 0.20; 0.62; 1.23 |
| round trip 1, with the upload, has ended on both servers | 1.02; 1.50; 9.63 | 4.49; 5.77; 8.50 |
| the entry is on the first server | 1.75; 2.25; 9.71 | 3.95; 4.50; 6.83, often ahead of the other's round trip 1 |
| exit | 1.94; 2.37; 9.76 | 5.54; 6.57; 8.64 |
| the long tail, from 90% to the last | 7.4 | 2.1 |
| one push: typical; slowest 1% | 1.94; 2.74 | 5.54; 7.57 |
| the 15 client machines, each with its last push | 4.1; 7.3; 9.8 | 8.0; 8.3; 8.6 |

| until 90% had exited | the best | the worst |
|---|---|---|
| first server: computing; waiting for its disk; stolen by its host; idle | 67; 14; 6; 13% | 38; 8; 7; 47% |
| second server | 66; 12; 3; 19% | 74; 9; 13; 4% |
| their links, inbound and outbound, of 200 Mbit/s | 42 to 44%; 22 to 24% | 17 to 32%; 11 to 13% |
| client machines: computing; disk; stolen | 25 to 48; 0; 1 to 43% | 21 to 47; 0; 4 to 56% |
| CPU time of a push's process; the rest is spent waiting for the servers | 27 ms | 49 ms |
| faults among the slowest 30: black holes; resets | 19; 8 | 20; 9 |

**Up to 90%, the servers' processors are the limit.** A server idles mainly while the other has the entries, since the rounds of all labs move in step. The link is full only in the first 0.7 s.
In the worst phase the second server was slower throughout, and retransmitted 17,000 segments.

**The last ones had a fault.** Most were black-holed, and those that took over 4 s probably waited for TCP's next retransmission, or for a login after a failed probe. That wait is the price of the changes below.

## What stands in the way

- **5 to 7 ms of a server's CPU time for each push, against 1.7 on an idle machine:** 29 to 42 core-seconds for both in the good phases. A profile of a server was flat. OpenSSH handles one request for each wake-up, and a push has 58. The machines' tunnel and a
  kernel thread of theirs take about a third of the busy time. The floor, with one append, took 1.32 s when it ended within its 2 s of lingering, and 3.1 to 3.7 s when its own logouts overlapped it.
- **The servers take the entries one after the other.** If half of the refs used the opposite order, both would stay busy; from the idle shares I expect 15 to 20%. That changes which server decides a race, and so the format and its models. It was not built.
- **The hosts vary more than any change.** Equal phases differ by a factor of 3, and most of the slow ones had over 10% of stolen time on a server. One server was replaced before this run, as its host took 25 to 48% and the labs could not log in within two minutes.
- **3 of this run's 24,000 pushes exited 5** after 1.7 to 2.2 s without an acknowledgement or an answered SYN. The first cluster had none in 42,000 with the final rules.

## Before the changes

Commit a67f3d4f with the later switches off, in two consecutive phases. The first had no injected fault at all.

| seconds from the release: half; 90%; last | a phase that collapsed | the next one, with faults |
|---|---|---|
| the process has planned its push | 0.19; 0.30; 0.49 | 0.18; 0.38; 1.87 |
| round trip 1 has ended on both servers | 1.87; 8.56; 10.46 | 0.90; 1.53; 4.60 |
| the entry is on the first server | 1.93; 3.72; 6.81, often ahead of the other's round trip 1 | 1.19; 1.72; 4.68 |
| exit | 3.31; 9.84; 10.67 | 2.03; 2.52; 4.90 |
| p99 | 10.55 | 2.94 |
| the first server until 90%: computing; disk; stolen | 36; 5; 7% | 56; 10; 2% |
| the second | 43; 22; 39% | 71; 18; 1% |
| MB that the first and the second received | 31, 73 | 27, 27 |
| replaced connections | 523 | 163 |

All 30 slowest pushes of the first phase had replaced a connection that was alive. In the branches' first pushes, 569 exited 5. So the machines were neither uniformly busy nor waiting for one straggler:
**the clients' reactions to a slow server multiplied its work.** The trace showed four of them.

1. A standby answered its ping once the link's queue had drained, while the suspect was still in TCP's backoff. 300 to 1,100 connections were replaced in each phase without a fault. Each replacement repeats an upload into a new file, and later costs a login.
2. A request that waited 2 s for the disk, although keepalives were answered, started a race that uploads 62 KiB. That tripled the bytes of the slow server.
3. Each stalled push pinged both servers about six times a second.
4. After a freeze, both connections of every lab were closed, every lab logged in, and those that waited 0.7 s exited 5.

## The options

The second server dropped all packets of its sshd for 1 s in every 3 in the rows marked "frozen". Switches changed the variant between the phases of one run (commit e7d7e26b; F is the next commit, and had a run of its own). Each variant includes those above it, unless it says "instead".
The hosts' speed varies so much that the counts are better evidence than the times.

| variant | p99, s | frozen: p99, s | exit 5 | pushes that logged in | replaced |
|---|---|---|---|---|---|
| unchanged | 10.6, 2.9, 6.8, 10.2, 4.4, 12.8 | 16.2, 13.0, 6.8 | 193, 55, 0 | 1,670 to 2,070 | 990 to 1,630 |
| A: a login waits 3 s if its first SYN is unanswered, and the standby stays open | 3.2, 3.8, 9.9, 3.8, 6.2, 4.2, 3.5, 4.1, 4.8, 4.9 | not run | | | |
| B: timeouts of at least 4 times the other server's longest wait | 5.7, 5.4, 4.3 | 13.7, 8.0, 11.9 | 0 | 30 to 360 | 1,520 to 2,450 |
| C: instead, timeouts in proportion to that wait; few pings; a wait after a standby's own stall | 6.5, 3.5, 3.6, 4.1 | 14.4, 7.0, 8.6, 8.6 | 0 | 15 to 105 | 1,080 to 1,550 |
| D: no race for the other server's excess wait | 3.7, 5.8, 3.9, 9.8 | 10.4, 9.6 | 0 | 160 to 180 | 1,520 to 1,780 |
| E: instead, no race for up to 2 s if the other server is slow or late | 3.5, 2.8, 3.2, 3.8, 3.4, 4.8 | 21.7, 10.7 | 0 | 30 to 450 | 1,380 to 2,550 |
| the same for 1 s; frozen, for 4 s | 6.3, 3.7, 3.5, 3.7 | 6.1, 6.8, 9.3, 6.2 | 0 | 8 to 34 | 550 to 1,290 |
| **F: A, C's timeouts and pings, and a standby wins only after the suspect has lost another segment** | 2.0, 2.6, 2.8, 3.2, 2.7, 4.3, 3.3, 3.3 | 6.3, 5.8, 6.0, 6.4 | 0 | 11 to 23 | 360 to 1,060 |

The last four columns are of the frozen phases. From C on, every second phase also had connection faults, as had a few of the first two rows. First pushes are omitted. Every value of every run was compared on each server.

- **A** was run frozen only together with B. The two end the false `partial`s and most logins, but more standbys survive, and so win races.
- **C, mostly by its pings,** cuts the requests of a frozen phase from 100,000 to 180,000 down to 77,000 to 93,000. A phase without a stall has 52,000.
- **D and E guess the congestion from the other server,** but hundreds of labs have had a quick first reply from it. E also delays every real black hole by its 2 s, so that those made up 27 to 29 of the slowest 30.
- **F asks TCP instead.** `TCP_INFO` gives the time of the last transmission. The suspect sends a keepalive at once, which leaves unless TCP is in its backoff, and otherwise the next retransmission decides. Without faults it replaces 8 to 160 connections.

### What it costs

- A real black hole is replaced 0.05 to 0.3 s later. For 300 standard pushes on one machine, the p99 with faults went from 0.77 to 0.83 s (c99ad723) to 0.75 to 1.11 s (5970d653); release 0.4 takes 1.02 to 1.11 s.
  An upload with 32 KiB in transit is exempt, as congestion rarely drops a whole window.
- The push that meets a dead server on an established connection exits 5 about 3.5 s later; this is by construction, and was not timed. One lost SYN after a stall costs as much. A `partial` push is not saved, so waiting out a freeze serves the goal better.
- Under load, a stopped SFTP process takes up to 15 s to be replaced, instead of 2.

### Wrong guesses

- I blamed the logins for the collapse. They cause the `partial`s, but the replacements cause most of the time.
- I had not ruled out that logins cause the stolen time. It also reached 39% in a phase with 142 logins. These virtual machines return free pages to their host, and a kernel thread that watches for idle pages takes two thirds of a core, so any new work may fault pages in. That is unproven.
- The warm floor used to include the end of its 3,000 sessions, and took 1.7 to 2.9 s. It now keeps its connections until after the timed append, as an agent does.
