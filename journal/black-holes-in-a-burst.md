# Black holes in a burst

## The question for a cluster

After [the fresh stall timeout](fresh-stall-timeout.md), the p99 of 3,000 small pushes with faults was 0.4 s above that of release 0.5, and the slowest pushes had a black hole.
Which wait of the race causes that, and can it be shortened without replacing more live connections, also beside a server that freezes? One machine [gave the wrong answer](fresh-stall-timeout.md#at-full-size-this-was-a-regression) to the same question.
The smallest cluster for it is that of [fleet-after-0.5.md](fleet-after-0.5.md), with the same rule for void rounds.

## What the traces suggested

In the last round of [fleet-after-0.5.md](fleet-after-0.5.md), a black hole at 0.3 s was replaced at 2.2 to 3.2 s. The race waits 1 s under load, then for twice the excess of its ping, and then for a segment that TCP loses after that first second.
A loss during the first second does not count, and the ping's excess includes the server's wait for a processor, which delays no acknowledgement.

## Variants

A switch changed the variant between the rounds of one run, on commit 8ab3b144. Each variant includes those above it. I had replaced one server twice, since its host took 22% and 15% of its CPU time.
In the run, the hosts still took 7% and 21% as much as the servers used, so the medians range from 1.8 to 5.0 s, and no figure is comparable with those of the earlier cluster.
The excess is a round's median for the pushes with a black hole, minus its 90th percentile for all.

| variant | p99 with faults, s | excess of a black hole, s | live connections replaced in the rounds without faults |
|---|---|---|---|
| as committed | 3.21, 4.15, 3.31 | 0.05, -0.08, -0.05 | 134, 191, 331 |
| a loss during the first second counts | 3.77, 8.39, 3.58 | 0.08, -0.94, -0.34 | 149, 224, 216 |
| a ping shows a queue only if its own acknowledgement was late | 5.50, 4.45 | 0.83, 0.01 | 216, 462, 355 |
| after the first second, a quick ping decides without a further loss | 3.32, 3.51 | -0.07, -0.01 | 321, 269 |
| 0.7 s instead of 1 s | 3.48, 4.33 | -0.01, -0.32 | 303, 609 |

The first round, in which most labs had no standby yet, is not in the table: its p99 was 4.91 s, and its excess 0.80 s. No push failed. I ended the run in its 14th round of 16, without the comparison of the values, and ran no freeze.

## Decision

**None is committed.** No variant shortened the black holes beyond the noise, and the last three replaced more live connections. On these hosts a black hole already ends with the slowest tenth of the other pushes, so they cannot show a gain of 0.4 s.
A missing standby cost more than any of these waits. The question stays open for servers whose hosts take under 1%.
