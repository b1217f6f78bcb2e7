# Many writers on one branch

A branch moves by compare-and-swap, so fetch, merge and retry lets one writer through each round.
The goal is 300 `sync`s of one branch in 5 s, with none starved.

## Offers

The first goal was 15 s. Times are in seconds, on one shared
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

## Who keeps a leader's merge

In e58a721 no clone of a pair stored a leader's merge, and no lazy clone ever did. A loss on both servers destroyed it
(seed 8523212), and on a single server it had one copy.

| option | result |
|---|---|
| The second server commits the merge before any ref moves, and nothing is combined during an outage (e58a721) | Two more round trips. With a server down, 27 of 100 syncs finished in 150 s. |
| Combine during an outage, with no local copy (prototype) | 100 syncs in 5.4 to 9.2 s, but the head had one copy. |
| **Every leader stores the objects that it creates, and the ancestor commits** | One local flush. The merge is then an ordinary push, so the first option's code is gone. A distant lazy sync beside two watchers, with a server down: 8 s, instead of over 90. |

A leader also did not record its use of its pack, and so reused the pack after it was killed.

## From 15 s to 5 s

e58a721 took 11.5 to 16.4 s for 300 lazy syncs on 22 machines. The earlier storms had one round, which hid most of the
cost: from the second round on, each sync must first pull and merge the previous round.

**Roofline.** The traces suggest about 45 sequential round trips for a tree of 4 levels: 11 to pull and merge, 4 to
offer, 20 for the leader, 3 to see its merge and 5 to confirm it. That is 1.8 s at 40 ms. Uploading 300 standard pushes
adds about 1.2 s warm, or 2.4 s with logins. So this design needs 3.0 s warm and 4.2 s cold, before its CPU time.

Each row adds one change: `storm --shared-branch main --lazy --pushers 100 --value-size 3000 --rounds 4`, cold, rounds 2
to 4, before the push had three round trips. **The load fell from 160 to 34 during the series, so the times do not give
each change's own gain.** The last column has counters and traced stages, which depend less on the load.

| change | load | p99, seconds | its own effect |
|---|---|---|---|
| none | 133 | 9.1, 8.5, 9.0 | 4 leaders; 3 batches in sequence |
| prefetch the subtrees that a base leaf encloses | 122 | 7.1, 8.4, 6.6 | a merge of 75 heads: at most 8 downloads in sequence, from 28 |
| poll only new bytes, and more often | 96 | 5.7, 6.4, 7.3 | first round: 21 MB of index reads, from 41 |
| a lazy merge downloads on the pull's connections | 165 | 8.9, 10.8, 5.6 | one login fewer: the merge 0.4 s, from 0.9; server CPU 14 s, from 17 |
| read the leader's commit once | 136 | 7.4, 7.4, 4.6 | first round: 9,300 requests, from 11,200 |
| 256 range reads at once over SFTP | 90 | 6.4, 6.8, 7.1 | within the noise at 100; by count, 2 round trips for 300 headers instead of 5 |
| 10 ms more before a takeover, for each offer | 85 | 5.4, 6.4, 6.0 | traced: no redundant leader that ends 1 s after the rest |
| read the offers' tables beside their commits | 65 | 4.7, 5.7, 6.0 | traced with the next row: the first round's prefetch 0.3 s, from 0.5 |
| merge late offers before the push | 49 | 3.4, 3.9, 3.5 | 1 leader and 1 push |
| the leader starts maintenance | 34 | 3.3, 3.8, 3.9 | fourth round: 28 MB of index reads, from 108 and growing |

| final comparison, p99 in seconds | e58a721 | now |
|---|---|---|
| 100 standard lazy syncs, cold, one shared machine, alternating rounds | 3.3, 6.2, 6.2, 7.0 | 2.5, 3.8, 3.8, 3.9 |
| 300 on 22 machines, warm (140234a) | not measured | 3.7, 4.1, 4.7 |
| the same, cold; not alternated | 11.5, 16.4, 15.6 | 6.0, 7.0, 5.6: a **miss** |

With a server down, 100 syncs took 6.3 and 7.1 s. Each push started an upload to that server, for which a lazy clone
downloaded the previous round. A sync now starts none to a server that has just failed: 4.9 and 5.1 s, and 28,000
requests instead of 244,000.

What failed, or was not built:

- For the prefetch, reading all inner nodes removed the misses but read up to 58 times as many nodes. Testing the skipped
  spans again at each level gained almost nothing. The cause was two heads that insert into one base leaf.
- Offering before pulling would overlap about 0.7 s. It was not built: a sync would upload a commit that it could have
  known to conflict, and an uncontended one would need more round trips.
- A fixed delay before the first merge would slow small queues. Merging late offers uses the download time instead.

## Syncs with their own rules

A leader merged under the stored rules, so a sync with `--rules` made no offer. Of 100 that each edited one row of a table,
e58a721 saved 15 in 30 s. With one queue for each set of rules, all finish in 3.6 s, as with stored rules (3.7 s).

The rules' digest is in the name of the refused update. In the expected token of an unmergeable entry it would have needed
no name, but a repair of a corrupt record could take such an entry for a saved head.

Queues compete, and so does a sync that reaches only one server. In the simulation, such a sync ended only when two others
stopped syncing. Every push that cannot merge a starving leader's offer now yields to it, and it takes 2.3 to 4.1 s.

## After an outage

After one round of 300 syncs without a server, completing them took over 3 minutes. A trace of 60 showed that every lazy
clone downloaded all the unsaved commits (5.5 s) and uploaded them to the lagging server (5.7 s). For 300 standard pushes,
that is 78 GB each way. It does not happen if maintenance has replicated the branch before the syncs start.

| option | result |
|---|---|
| Every sync copies | 60 syncs: 13.7 and 15.0 s |
| Each author offers its own commit to the lagging server | Not built: after two rounds, each author's closure holds nearly everything. |
| The syncs wait for the repair step | Not built: it copies all branches, and does not merge diverged heads. |
| **One sync holds a lease and copies** | 60 syncs: 9.8 s. 300 syncs: 35 s, or 48 s with maintenance disabled. |

Those ran at load averages of 85 to 260. The holder downloads 260 MB and then uploads it, so the two do not overlap. It also
sends again what an unfinished repair step has copied.

## Starvation with rules, resolutions and conflicts

| fault | fix | before | after |
|---|---|---|---|
| A slow merge of 300 edits of one table outlasted the takeover delays, and more leaders made it slower. | A takeover needs a lease. | 121 and 146 leaders on a loaded machine | 3 and 7, with smaller values and stored rules |
| A sync with resolutions made no offer. | It offers its merge. | simulated: ended when its rivals stopped, after 20 s | 2 s |
| Each cancelled offer restarted all takeover delays. | Only a merge does. | 128 simulated conflicts: 10.3 s | 5.7 s |

The first leader needs no lease. Expiry takes 5 s, since SFTP has file times in seconds, and a dead leader should cost less.

## Removing quadratic work

| change | its own effect |
|---|---|
| Look up each offer in the store once for each fetch, not at each poll | The lookups were 35% of the followers' CPU samples. |
| The merge's header holds the offers' commits | Second round of 300: 42,000 to 51,000 requests, from 139,000 to 144,000. Index reads grow by 15 to 22%. |
| All lazy reads of a sync use its connections | No second wait for a dead server, which was 1 s. |
| A leader stops once another has merged its commit | A simulated slow leader: under 4 s, from 8.3 s. |
| The prefetch treats the largest head as the destination | 16 generated merges: 8 sequential misses, from 61. |

300 standard lazy syncs and both servers on one idle 32-core machine; p99 in seconds of each round, one run each. Heads were checked after
each round, but a time limit ended the runs before the final comparison of values.

| case | b7c6484 | with these changes |
|---|---|---|
| warm, first round | 5.7 | 3.7 |
| warm, first server dead, second round | 5.7; slowest 6.9 | 5.0; slowest 5.0 |
| completing those syncs, after the benchmark's check had given maintenance time to copy | 5.9 | 8.9 |
| warm, `--table-rules explicit` | 4.7, 6.2 | 4.9, 6.0: a **miss** |
| cold | 4.6, 9.4, 9.1 | 5.1, 8.1, 8.2: a **miss** |

A merge of 300 table edits takes about 1.2 CPU seconds. A later warm run with 15 killed writers and 14 connection faults compared all
30,000 values on each server, and had no false `partial`.

## Why later rounds cost more

A later cold round used 110 to 130 CPU seconds. In a trace, the clients spent half of theirs waiting for the leader. A sync ran on one thread
for 3 s, and then started one for each core. So a round that passed 3 s slowed itself further. The trace also had 5 leaders in succession.

These runs had 300 cold lazy syncs with values of 3 KB, at load averages near 200, so only their CPU times are comparable.

| change | its own effect | kept |
|---|---|---|
| Stay on one thread until the process has also used 0.4 CPU seconds | Second round, profiled: 69 client CPU seconds, from 107. | yes |
| Resolve the branch and its offers in one pass | Not measured alone. The two passes were 7% of the samples at most. | yes: less code |
| Search no table of a push that follows the fetched head | With the two rows above, alternating: 72 and 78 CPU seconds, from 108 and 103. Index reads did not fall. | no |
| Read many unindexed tables only after the index has missed | Within the noise. | no |
| The first leader of 64 or more offers holds the lease, and extends its merge for the whole burst | 200 simulated syncs: 2 leaders instead of 4, but 7.8 s instead of 7.4. The last few offers still need their own. | no |
| A sync at a distant rank polls only the first server | Within the noise, and it reads the two servers' headers in sequence. | no |

Whether that meets 5 s on an idle machine has not been measured. The last offers still need a second leader.

## Faults of the leases

| fault, in the simulation | fix |
|---|---|
| A server's clock stops after it has written older files. A dead claim then never expired, and a sync waited for ever. | A waiter deletes the claims that it has seen expire. |
| A request for a lease waited for a hung server until the retry timeout: 38 s for the sync. | The failure detector monitors it: 11 s. |
| A waiter that was paused past its deadline ended as `partial`, although the holder was dead. | It tries to acquire the lease before it gives up. |
| A sync skipped the server that its fetch had missed, although that server was back. | It probes that server in the background, and runs one more round if it answers. |

## Limits

- Syncs whose rules all differ take turns.
- A holder of the catch-up lease on a slow link is replaced only after 10 minutes. Meanwhile each other sync waits a minute, and ends as `partial`.
- A leader that has read an offer can merge it after its retraction, under the same rules and without a conflict.
- A leader holds up to 192 MiB of objects, and merges up to 512 offers at once. Beyond the memory limit it
  halves the batch, or pulls and pushes by itself.
- A full clone's next pull downloads all the merged values. So does a lazy clone's during an outage, if only one server has them.
- Other commands of a lazy clone sometimes download tens of commits one by one (up to 138 batches in the traced run).
