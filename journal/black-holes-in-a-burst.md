# Black holes in a burst

## The question for a cluster

After [the fresh stall timeout](fresh-stall-timeout.md), the p99 of 3,000 small pushes with faults was 0.4 s above that of release 0.5, and the slowest pushes had a black hole.
Which wait of the race causes that, and can it be shortened without replacing more live connections, also beside a server that freezes? One machine [gave the wrong answer](fresh-stall-timeout.md#at-full-size-this-was-a-regression) to the same question.
The smallest cluster for it is that of [fleet-after-0.5.md](fleet-after-0.5.md), with the same rule for void rounds.
