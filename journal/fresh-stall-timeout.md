# A stall's timeout from a fresh measurement

## Problem

On separate machines, 90% of 3,000 small pushes ended within 2 s, and the last ones took 6 to 10 s. Nearly all of those had a fault
([where-the-time-goes.md](where-the-time-goes.md)). Without any fault, 100 to 120 pushes replaced a live connection.

One machine shows the same tail. The figures below are of 150 warm small pushes at 10 Mbit/s for each server, with a queue of 0.3 s and an MTU of 60,000. One push in five has a fault, so that a round has 15 black holes:

    BKV_TRACE=1 bkv-bench storm --packet-link standard --small --warm --pushers 150 --link-rate 10 --link-queue 300ms \
        --link-mtu 60000 --connection-fault-rate 0.2 --packet-faults busiest --no-floor --rounds 4

The machine was shared, at a load of 40 to 130, and each row is one run. The link, not the processors, is the bottleneck of these runs, while on separate machines it is the servers' CPU.

## What outlived its cause

| remembered value | effect | now |
|---|---|---|
| TCP's smoothed round trip, which only acknowledged data updates | The first report of a loss, and the second, each waited for the queue of the previous storm (FL5). | It counts for 5 s after a late acknowledgement, and only without a standby. |
| The interval between checks, from the same estimate and from the previous wait | up to 0.3 s for each of three checks | It follows the least round trip and the present wait. |
| The first ping's delay | The standby slept for four times its excess, up to 2 s, and could be closed during that sleep (DV5). | The ping is repeated, and the latest decides. |
| The clone's stored latency, and the round trip of the login | Both include a storm's queue. A ping of 0.3 s then passed for quick, and live connections were replaced. | the kernel's least round trip, at each lease |
| The wait of the last lost connection, times four | After one slow race, a watcher's next black hole waited 2 s. | It applies only without evidence from TCP. |
| A standby whose ping had stalled | It was abandoned for a login that the pool delays by 3 s or more, although it answered soon. | It stays in the race. |
| The stall of a socket that has since been reset | The race kept the standby for 4 s, and the repeated request waited for a login. | A reset ends the race. |
| An unanswered keepalive, after 1 s | No probe followed, so TCP had no evidence of a black hole behind a starved sshd. | Probes continue, at growing intervals. |

## The rule

A queue delivers in order. If a later ping on the standby has been answered, and the suspect's segments are still unacknowledged, they were lost and not delayed. That needs no estimate.
What remains is to tell a black hole from a full queue or a freeze, which lose the segments of live connections too.

- After a quick ping, the path has no queue, and the suspect's next lost segment decides.
- After a slow one, TCP gets twice the excess. It doubles its timeout, so it retransmits within about the length of a disruption after its end. An earlier loss then suffices.

## Measurements

Each row includes those above it. The ranges are over the four rounds with faults. The unfaulted pushes ended at 1.2 to 1.5 s.

| variant | slowest black hole, s | slowest reset, s | live connections replaced, of 1,080 | p50 without a fault, s |
|---|---|---|---|---|
| before | 2.7 to 4.0 | 1.8 to 5.1 | 5 | 0.96 to 1.07 |
| repeated pings, no estimate with a standby, and the reset ends the race | 1.4 to 4.9 | 1.4 to 1.6 | 41 | 0.96 to 1.16 |
| the kernel's least round trip, and 50 ms for the suspect's signal | 1.4 to 1.6 | 1.3 to 1.5 | 1 | 0.97 to 1.11 |
| **a late acknowledgement delays the next report, for as long as it took** | 1.4 to 2.0 | 1.3 to 1.4 | 0 | 0.99 to 1.02 |

- The two changes of the third row were not measured apart. A trace showed pings of 0.27 s that passed for quick, since the logins had saturated the link.
- The last row trades some tail for fewer pings. Without it, a push starts a race in each round trip of a storm, and the pings cost the median up to 0.1 s.
- Without the reset's rule, 2 or 3 of 15 resets took 4.6 to 5.8 s in each round of 300 pushers.
- **A freeze.** One server dropped all packets for 1 s during 100 pushes, in three rounds. 19 live connections were replaced before, and 35 afterwards; the slowest unfaulted push took 2.5 to 2.9 s before, and 2.3 to 2.6 s afterwards.
  25 of those were in one round, probably because the first ping had preceded the freeze. A ping that is twice as slow now starts the wait again. Only a unit test covers that.
- **A freeze of 2.5 s,** during 80 pushes in three rounds, caused 8 false `partial`s and 54 logins before, and none and 32 afterwards. 42 and 37 live connections were replaced. The later build also has the pool's new queue of logins.
- **After a slow push** and 15 idle seconds, a push with a black hole takes 0.50 s instead of 4.6 s, and 0.40 s without the slow push.
- **Watchers.** 40 watchers made 10 commits a second, and one sync in twenty had a fault. The p99 went from 0.64 to 0.51 s, and the slowest from 1.10 to 0.68 s. The later build also has unrelated changes.
  With a standby, a lost request is since timed from its segment instead of from the first check, which gains 35 ms. 30 instead of 7 of 90 standard pushes then start a race.

## At full size, this was a regression

The rule above was tuned on 150 pushers. With [3,000 on separate machines](fleet-after-0.5.md), commit 95634ad6 raised the p99 with faults from about 2.3 s to 3.1 s, and without faults from 2.0 to 2.9 s.
Every push reported a stall after 0.2 s in the link's first queue, and pinged its standby. Each later round began with keepalives 45 ms apart. A server got twice the packets, and 500 live connections were replaced.
The stale estimate had been hiding that: the previous burst had left it high, just as the next one needed it.

Switches then changed the variant between the rounds of two runs. Each figure is one round, and the counts are those of the rounds without faults.

| run | variant | p99 with faults, s | without | replaced | thousand packets into a server |
|---|---|---|---|---|---|
| 1 | the rule above | 3.11 | 2.81 | 517 | 79 to 95 |
| 1 | A: keepalives as far apart as the last slow reply | 3.07, 3.41, 3.03 | 2.70, 2.90, 2.66 | 502 to 719 | 71 to 85 |
| 1 | A, and no ping while the other server is silent, nor for half as long afterwards | 3.44, 2.41, 2.51, 3.13 | 2.27, 2.94, 2.87, 2.81 | 292 to 666 | 63 to 78 |
| 1 | TCP's estimate again, however old | 1.92, 2.22, 2.40 | 1.80, 2.15, 2.25 | 41 to 222 | 40 to 61 |
| 2 | the same | 2.43, 2.60, 2.67 | 2.05, 2.09, 2.36 | 224 to 319 | 56 to 69 |
| 2 | B: A, and no ping for 1 s if the other server is silent, or either has replied late | 2.87, 2.63, 2.52, 2.73 | 2.53, 2.29, 2.39 | 304 to 455 | 69 to 77 |
| 3 | **B, and a later segment gets a third of the stall's age** | 2.64, 2.16, 2.39 | 1.94, 2.04 | 142 to 171 | 58 to 61 |

- A alone gains little. The pings, and the replacements that follow them, are the cost.
- The last change matters because the one retransmission that would have rescued a live connection entered the same queue, and passed for lost after 70 ms.
- The stale estimate is as good or slightly better in these runs, whose bursts are 17 s apart. It is FL5, though, and it cannot help a burst that follows a quiet hour. That burst was not measured with either variant.
- The last row is a run of its own, so its gain over B is not established by alternation. I deleted the second run's remote before its final comparison of the values may have ended; the first and the third passed it.

## Not built

These were judged by the kernel's documented behaviour, and not measured.

| option | why not |
|---|---|
| Repeat the round on the standby, and keep the suspect open | TCP later delivers the first copy too. The server then does the work twice, and an append can land inside its own repetition. A reset discards the lost bytes. |
| `TCP_USER_TIMEOUT` | It closes the connection after a fixed time, whatever the path does, which is the collapse of where-the-time-goes.md. |
| `TCP_THIN_LINEAR_TIMEOUTS` | It applies only with under four segments in transit, and after the initial slow start. It would also repeat each lab's upload into the full queue every 0.24 s. |
| `TCP_RTO_MIN_US` | It can only lower the first timeout, which is already spurious behind a queue. |
| `TCP_RTO_MAX_MS` | Its least value is 1 s, it needs Linux 6.15, and a slow link's round trip can exceed it. |
| A probe during TCP's backoff | New data waits for the congestion window, and TCP's own keepalive is sent only with nothing in transit. So the wait is bounded by the pings instead. |

## Still open

- A lab without a standby that meets a fault during congestion takes 3 to 5 s, since the pool delays its login. That is the protection against login storms, and applies for up to 30 s after the lab's previous fault in a storm.
- A standard push with a fault ends 0.1 to 0.4 s after its peers, as it sends its upload again. 100 such pushes at 833 Mbit/s had a p99 of 1.6 to 1.8 times the floor, against 2.0 before, at a load of 130. Without a fault they took 1.3 times the floor, so detection alone cannot reach 1.25.
- A firewall that passes only handshakes (N34) gives the same signals as a full accept queue, behind which a login must be able to wait 70 s. A shorter limit needs other evidence.
  A second reading leaves it open. The wait is 151 s where 70 s are needed, and other evidence exists: for an unanswered SYN, a client already asks the other server whether other labs' pushes still reach both.
  The fix to try is to count a completed handshake as progress only while they do. Only a single server, or a firewall in front of one lab, would then be a limit.

## Wrong guesses

- A queue was taken to deliver in order, so that a later ping's reply proves a loss. It does, but a full link also drops the segments of hundreds of live connections.
- I took the login's round trip for that of an idle path. In a fleet that starts at once, it is not.
- I expected a report after two round trips to be free with a standby. It caused four to six races in each push of a storm.
