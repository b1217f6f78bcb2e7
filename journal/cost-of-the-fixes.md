# What the fixes after release 0.5 cost a push

## The question

The fixes add a mark to each push's witness, and two fsyncs on the lab's own disk (TC5, TC6). They add no request to an ordinary push on an upgraded remote.
[marks.md](marks.md) has the counts for `remote status`, `verify` and `maintain`. Does the time until a push is saved under faults change?

## The measurement

One otherwise idle virtual machine of 32 cores (AMD EPYC) ran 9dcd9345 and cf5a4fc3 in turn, three times each:

    bkv-bench storm --packet-link standard --warm --connection-fault-rate 0.05 --packet-faults busiest --rounds 1 FLAGS

Each figure is one run's p99 in seconds. Every run that ended had no failed push, no false `partial` and no lost value.

| case | 9dcd9345 | cf5a4fc3 |
|---|---|---|
| 300 standard pushes | 1.61, 1.41, 1.21 | 1.09, 1.00, 1.32 |
| the floor beside them | 0.73, 0.72, 0.73 | 0.71, 0.72, 0.74 |
| their first pushes, without faults | 1.55, 1.72, 1.56 | 1.60, 1.76, 1.70 |
| `--pushers 1000 --small --link-rate 200` | none, none, 1.16 | 1.65, none, 1.71 |
| their first pushes, without faults | none, none, 3.44 | 4.29, none, 4.57 |
| the clients' CPU time for each of those 1,000 pushes | 22 ms | 32, 31 ms |

"None" is my mistake: both cases shared a timeout of 200 s, and together they take 183 to 200 s.

## The result

The standard pushes are no slower. The small ones may be: both runs of the new code are 0.5 s above the one run of the old. That is not established, since
the independent check of 9dcd9345 measured 1.39, 1.48 and 1.71 s, and 25 to 33 ms of CPU, with the same command on another machine. If the difference is real, the two local fsyncs are the
first thing to measure, since 1,000 clients share one file system here, and the user's labs do not.
[A later measurement](fleet-after-0.5.md#on-one-machine) has confirmed the difference, but not its cause.

## After the testers' finds

An otherwise idle machine of 32 cores ran release 0.5 and 56196b35 in turn, three times each, with the command above and `--no-floor`. The small pushes had no limit on the rate. No push failed.

| p99, s | 9dcd9345 | 56196b35 |
|---|---|---|
| 300 standard pushes with faults | 1.27, 1.08, 1.15 | 1.15, 1.17, 1.24 |
| their first pushes, without faults | 1.66, 1.54, 1.68 | 1.23, 1.10, 1.10 |
| 1,000 small pushes with faults | 1.78, 1.17, 1.11 | 1.63, 1.57, 1.22 |
| the faults that those met | 18, 7, 3 | 11, 37, 27 |
| the clients' CPU time for each, ms | 35.0, 23.7, 22.3 | 32.2, 29.5, 23.9 |
| their first pushes, without faults | 4.80, 4.12, 4.15 | 2.82, 2.27, 2.18 |

The ranges of the small pushes now overlap, but the new code was slower in two of the three pairs. Its median was also higher in all three, so that regression is not shown to have ended.
The comparison is uneven: a fault is timed by the preceding phase, whose first pushes take twice as long in release 0.5, so more of its faults probably came after the push had ended.

## At the end of the fixes

The same commands ran release 0.5 and 11639ea7 in turn, three times each. Later commits change only `revert --author` and the report of `repair --quick`. No push failed, and no value was lost.

| | 9dcd9345 | 11639ea7 |
|---|---|---|
| 300 standard pushes with faults, p99 in s | 1.34, 1.42, 1.26 | 1.07, 1.21, 1.23 |
| their first pushes, without faults | 1.96, 1.66, 1.47 | 1.30, 1.31, 1.14 |
| 1,000 small pushes with faults, p99 in s | 2.03, 1.44, 1.44 | 1.52, 1.93, 1.44 |
| the slowest of them | 2.65, 1.53, 2.17 | 2.87, 2.64, 3.12 |
| the faults that those met | 20, 10, 10 | 22, 23, 17 |
| the clients' CPU time for each, ms | 40.8, 27.7, 27.9 | 29.0, 33.8, 25.7 |
| the clients' requests for each | 17.5, 17.4, 17.5 | 16.2, 15.8, 16.2 |
| their first pushes, without faults | 4.78, 4.27, 4.08 | 2.29, 2.77, 2.36 |
| the time that the virtual processors waited for the host during the whole run, s | 209, 11, 3 | 11, 30, 3 |

The worst run of each commit is the one in which the host made it wait longest. In the pair with equal waits, the p99 is equal for the small pushes, and 0.03 s lower for the standard ones.
The standard pushes were faster in all three pairs, but in only one of the previous three, so I read no gain from that. First pushes are faster in both series.
The slowest small push was slower in all three pairs. That fits [the cost of a black hole](black-holes-in-a-burst.md), but the new code also met more faults, and I did not separate the two.
