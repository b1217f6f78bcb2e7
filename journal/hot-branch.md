# Many writers on one branch

A branch moves by compare-and-swap, so fetch, merge and retry lets one writer through each round.
The goal is 300 `sync`s of one branch in 15 s, with none starved. Times are in seconds, on one shared
32-core AMD EPYC machine under a load average of 25 to 150. Each figure is one run.

- **Storm:** `bkv-bench storm --shared-branch main --no-floor --rounds 1`; the slowest sync. *Small* adds
  `--values 5 --value-size 100`; *standard* is 50 values of 37 KB.
- **Sustained:** `bkv-bench history --clients 48 --duration 60s --latency 20ms --seed 1260425592`; the syncs
  of `main` that got no signal. A server is down or paused for about 45% of the time.

| design | 50 small | 300 small | 300 standard | sustained: count, p50, p90, max |
|---|---|---|---|---|
| randomized backoff, 0.25 to 16 s (221a1cc on `experiment/sync-backoff`) | 72 | not run | not run | 88, 3.8, 55, 76 |
| offers, merged into the leader's own branch | not run | 6.4 | 18.9 lazy | 203, 4.4, 21, 43 |
| offers, merged in memory (97b4f62) | not run | not run | 7.0 lazy; 8.2 and 23.3 full | 253, 4.7, 12, 23 |
| **the same, with the fixes below (384d24f)** | 2.5 | 6.6 | 6.6 lazy; 6.3 and 6.6 full | 200, 5.3, 13, 22 |

With 72 clients for 90 s, the last design gave 437, 5.2, 14, 23. The slowest traced syncs had waited through
several outages. More syncs now end as `partial` (51 of 200, against 12 of 203), each during an outage.

## What was wrong with the first design of offers

| cause | fix |
|---|---|
| A new sync merged no offer, so it was quicker than the leader and made it start again. | A sync that finds offers only adds its own. |
| A checkpoint hides offers after 5 KiB of entries. Their authors then all led. | Each sync keeps the offers that it has seen, and a leader renews a hidden one. |
| Every move of the branch restarted the takeover timers. | Only progress of the older offers does. |
| A leader with a full clone downloaded every value: 260 MB in the standard storm. | It merges in memory and reads commits and nodes only. |
| Offers entered the leader's branch before they were saved, so their later conflicts became its own. | The same. |
| A refused sync read the whole history of the new head. | It reads the recent pushes only. A false refusal costs a wait. |
| The offer of a sync that had reported a conflict could be merged later. | It is retracted. |
| One client that pulls and pushes in a loop won every race: the simulated maximum was 7.8 s in a 6 s test. | After two lost races the leader renews its offer, and plain pushes wait for it: 1.3 s. |

The 23.3 s run made 200,000 requests instead of 35,000. It was not traced. The likely cause is that waiting
syncs looked for their commits along the head's chain of slices, which breaks where a merge drops the old
head as a parent. They now follow the record's earlier heads, and four later storms of 300 stayed below 39,000.

## Slow pushes from lazy clones

A refused push once took 116 s. In a traced run, the slow lazy pushes downloaded no commits, but up to 708
batches of tree nodes, one after another. A push to a server that is behind sends other authors' commits, and
walked each in turn. It now prefetches 32 commits at once. The slowest lazy push took 8 to 10 s in three runs
before, and 3 to 4 s in three after (7.7 s with 72 clients). The 116 s case itself was not reproduced.

## Limits

- While one server of a pair is down, each leader merges only its own commit, in its own clone. The table's
  sustained figures predate that rule; [final-check.md](final-check.md) has its reason and its cost.
- A sync with `--rules` or resolutions cannot be merged by others. It retries, and can starve.
- A leader that has read an offer can merge it after its retraction, under the stored rules and without a conflict.
- A leader holds up to 192 MiB of objects, and merges up to 512 offers at once. Beyond the memory limit it
  halves the batch, or pulls and pushes by itself.
- Merging 200 to 300 heads takes about 2.3 s with its downloads. The fold is still sequential.
- A full clone's next pull downloads all the merged values.
- Other commands of a lazy clone sometimes download tens of commits one by one (up to 138 batches in the traced run).
