# Offers in format 3

## The problem

When 300 labs sync one branch, one entry wins and 299 are void. A leader must merge the others, and a sync with a conflict must still be able to say that nothing has changed.
The [model](format-3-ref-model.md#offers) decides the second part by claims. This note is about the first, and about what the model leaves out.

## Measurements

`TestBurstOfSyncsTakesFewEntries` runs the real client on a simulated clock: 40 ms round trips, no time for CPU or disks. The figures are the longest sync of two successive bursts.
Each row includes those above it. The first rows are single runs, and vary by about a second.

| change | labs | first; second burst | entries of the second |
|---|---|---|---|
| offer after a refusal, or if the file has grown since the last sync | 24 | 1.7; 1.9 s | 22 |
| remember that the last sync has met other offers | 300 | 3.5; 4.2 s | 3 |
| the leader reads recent merges and their offers whole, and waits up to three polls for more offers | 60 | 3.0; 1.6 s | |
| a barrier that meets several others leads to an offer at once; a search crosses void entries in growing steps | 60 | 0.79; 0.63 s | |
| the same | 300 | 0.88; 0.78 s | 1 |
| the same, with one server refusing connections | 300 | second: 1.1 s | 1 |

The second row surprised me: fewer entries, and twice the time. A late leader had to merge with the previous leader's commit, whose tree nodes are in 58 slices that no index covers yet.
Its lookups took 45 round trips. The offers file already names those slices.

Real processes over OpenSSH (`bkv-bench storm --shared-branch main --small --warm`, 30 labs, 40 ms), in two alternating runs of three rounds on a machine with a load above 80:

| format | median, s | longest, s | requests | index MB |
|---|---|---|---|---|
| 2 | 1.12 to 1.30 | 1.21 to 1.96 | 2,650 to 4,760 | 1.9 to 3.3 |
| 3 | 0.82 to 1.03 | 0.89 to 1.46 | 1,250 to 1,810 | 0.5 to 0.9 |

In the first round, format 3's longest sync was the slower one (1.31 and 1.46 s against 1.21 and 1.24 s).

A lone sync of a shared branch pushes directly. An offer would cost it three more round trips.

## A crowd offers before it pulls

The target is 2 s for 300 real syncs. I traced every request on the simulated clock, and every phase of the real processes. The 240 KB of each sync were not the cause of the time.
A sync fetched the last burst's 600 commits, merged, and made a 601st. The leader then merged 300 merges, and both looked up tree nodes in slices that no index covered: 34 of its 44 round trips.

**Roofline.** Round trips: read the heads 1, upload 1, offer 1, the leader's download 1, its push 3, receipt and poll 2, pull 2. That is 11, or 0.44 s.
Bytes: 55 KB of header for each sync, and 3 to 7 MB for the leader, which slow start turns into about 5 more round trips.
CPU time: a process needs 10 ms before its sync starts and about 10 ms for a push, so 300 take 0.2 s of 32 idle cores. The leader's 0.2 s is serial. So about 1 s is the floor for real processes.

Simulated clock, 300 lazy labs with 3 values of 2 KB each, no maintenance, single runs. Each row includes those above it.

| change | second; third; fourth burst, s | requests and KB of a sync in the fourth |
|---|---|---|
| before | 1.76; 4.29; 3.07 | 346; 384 |
| offer first, then fast-forward to the merge that the receipt names | 0.97; 1.49; 1.62 | 82; 137 |
| the leader downloads while it gathers, and reads the recent slices whole; a fetch postpones the links of commits that it has copies of | 0.85; 0.77; 1.25 | 75; 151 |

Each smaller change alone, by switching it off in the tests with 48 labs:

| change | without | with |
|---|---|---|
| the recent slices | 27 to 33 round trips | 16 |
| postponed links, in the second burst | 57 reads of packs for each sync | 12 |
| polls three round trips apart until a claim, behind a leader that is delayed by 40 round trips | 37 to 42 polls | 21 |
| the leader indexes the heads before it merges (real processes, 300 labs, one profile) | 290 to 430 ms of CPU time, most of it for merge bases | 53 ms |

Real processes (`storm --packet-link standard --warm --connection-fault-rate 0.05 --packet-faults busiest --small --shared-branch main --lazy`), the slowest sync of each successive burst.
Odd bursts have no faults. These are single runs at a load of 35 to 300 on 32 cores, and not alternating ones, so the counts say more than the times.

| build | seconds | requests, index MB and client CPU seconds of the fourth burst |
|---|---|---|
| before | 2.91, 2.33, 3.72, 5.30, 3.51, 3.38, 5.76, 6.83 | 31,600; 54; 20 |
| before, with timers | 2.09, 3.48, 2.95, 3.29 | 24,900; 75; 23 |
| offer first | 2.19, 3.70, 2.55, 3.81 | 25,800; 34; 21 |
| with the gathering and the rarer polls | 2.47, 2.93, 2.17, 2.31 | 14,200; 34; 14 |
| with indexed heads; one server is silent in the even bursts | 2.48, 4.34, 1.98, 4.25 | 15,500; 27; 12 |

**The target is still missed.** In a burst without a late offer, the offers are in after 0.4 s, the leader downloads for 0.4 s, merges in 0.06 s and pushes for 0.4 s, and the pull takes 0.25 s.
A silent server adds its timeout of 1 s before the offers.

- **The header copies up to four commits of an offer.** With two commits in each, as under `--table-rules`, each of 48 syncs read 57 ranges of packs, and now reads 11.
- **I first deferred the pull during an outage too.** Each lazy clone then downloaded the whole unsaved merge, as it must before it builds on one: 9.6 s and 720,000 requests. Such a sync now pulls first.
- **A receipt names its merge.** Otherwise each follower would append an entry to prove that the pulled head is saved.
- **Only a clone that expects a crowd defers.** The leader of a lone offer would do the sync's own merge at a higher cost. The winner of a first burst has met no offer, so a grown file counts too.
- The simulation's 2 to 4 clones rarely make a crowd. With the condition removed, 300 seeds passed, half of them with lost disks.

## What stands between 300 syncs and 2 s

The times are those of the real bursts above, and the floors are arithmetic. No burst of real processes was run again, since the machine had a load of 70 to 120.

| phase | round trips | floor, s | measured, s | what stands in the way |
|---|---|---|---|---|
| start, read the heads, upload, offer | 3 | 0.12, and 0.2 of CPU time on 32 cores | 0.4 | nothing large |
| the leader downloads 3 to 7 MB | 1, and 5 of slow start | 0.24 | 0.4 | it polls for late offers, and reads the recent slices |
| it merges | | 0.05 | 0.06 | |
| it pushes, and sends its receipt; the followers poll | 5 | 0.2 | 0.4 | the header with 300 links and commits meets slow start |
| each sync pulls | 2 | 0.08 | 0.25 | 300 processes share the cores |
| **one leader** | 16 | **0.9** | **1.5** | |
| an offer misses the claim | | 0 | 0.6 to 1.4 more | a second leader starts without the first one's downloads |
| a server is silent | | 0.7, its shortest timeout | about 2 more | each sync waits for that timeout before it offers, and then pulls and merges first |

So one leader meets the target, and the slowest of 300 syncs does not, since one late offer is enough. With 5% of the connections faulty, up to 15 syncs of a burst can be late.
The first leader would have to go on with the offers that arrive during its push: it has the merge and its nodes in memory, so that would cost about 0.3 s. It has no reason to stay today, as its own sync is done.
With a silent server the floor is 1.6 s, or 0.9 s if the offers overlapped the timeout. The pull comes first there because a lazy clone must download all of an unsaved merge before it builds on that. Neither change is built.

## A read of the offers that tied with the fetch

`TestCancellationAndClaimAreDecidedByTheirOrder` failed in 3 of 400 runs. Each time its leader had sent no claim, and had pushed alone. A sync reads the offers file beside its fetch, and cancelled that read when the fetch ended,
since it "takes fewer round trips". A changed file takes two, and so does a short fetch, so on the simulated clock they ended at the same instant. On a real link, a sync missed a pending offer whenever its fetch was the faster, and then raced the leader.
That cost only time. The read now gets two more round trips unless its server has failed. The test is unchanged, and passed 1,000 of 1,000 runs.
In three alternating runs on the simulated clock, bursts of 60 syncs took 0.7 to 2.0 s before and 0.7 to 1.9 s afterwards, so the change gains no measurable time.

## Decisions

- **No low-water offset.** A sync starts 2 KiB before the end of the file. An earlier pending offer has an author who leads, and a second leader is safe.
- **One file for all merge rules.** With a file for each set of rules, a slow lab with its own rules lost every race to a fast one. Now they take turns, and an offer states its author's round trip time.
- **Heartbeats instead of a lease.** A leader with a large merge keeps its followers from taking over by one short append every 250 ms.
  They also made the file grow, which a server without pipelines takes for the progress of a lost append, so that append needed a timeout of its own.
- **A receipt without servers releases its claim.** Otherwise each race that a leader has lost would leave the outcome of a later conflict unknown.
- **A receipt of one server is exit 5 for the followers** that have no other. The model sends none, and each follower would then push for itself during an outage.
- **The leader watches for a rival's receipt.** On a slow link it otherwise tried for ever to repeat an entry on a branch that already had its commit.
- **The leader works in a fork of the session,** on an overlay, and stores no merge. The clone's seen heads must have their closures.
- **The others join the queue of a sync that reaches only the second server.** It used to wait until they paused: 20 s in `TestSyncOutsideTheQueueDoesNotStarve`, and now 2.7 to 2.9 s.
  That costs each sync one more stat. Writing every offer to both files would also need claims in both.
- **A conflict cancels the offers of the clone's killed syncs,** whose IDs are stored before they are sent. A search by commit would miss those before the 2 KiB that a sync reads.
- **The header of a merge of four or more offers has copies of their commits.** A lazy fetch read one pack for each offer, and now reads 1 to 3 for 24 offers. As records of the slice, the copies would
  make a full fetch take the offers' slices for stored. My first version copied only the offered commit, which from the second burst on is its author's merge, so it saved nothing there.
- **A plain push of one branch yields to a leader that has lost its last race,** for up to 30 s. Without that, a sync on a link of 900 ms still ran after 150 pushes of a fast lab. It costs each push a stat
  on each server, and no round trip while the file is unchanged. Yielding only after two was too late: each attempt then had more moves to read, and took 48 to 57 s.
  The leader's barriers in the record would be a free signal, but a writer's own confirmations are among them.
- **A sync skips only a server that has not answered.** It once also skipped one whose head it could not fetch, and so split the branch.

## Open

- A push of several refs does not yield to a leader.
- An offer that misses the claim needs a second leader, which takes 0.6 to 1.4 s more. The first one has everything in memory, and could go on.
- From the second burst of one outage on, each lazy clone downloads the previous, unsaved merge.
- Explicit rules keep the pull first, since only a merge validates them.
