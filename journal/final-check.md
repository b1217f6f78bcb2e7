# Independent check after the last fixes

The checkers wrote none of the code under test, except the fixes in the table of bugs. The last checked
commit is **e966d23**, on which all three checks pass, in one run each:

- Simulation: 0 of 1,000,000 schedules fail.
- History on 8 machines, with 72 clients for 150 s, 13 power losses and 12 partitions: 12,681 operations, no violation.
- History on one machine, with 6 rounds of bit rot, 3 empty and 3 old disks: 14,607 operations, no violation.

The rest describes the three checks before it.

## Results

| check | f29f9ba | 4d6f599 | 9776d0a |
|---|---|---|---|
| Simulation, seeds 0 to 999,999: failed | 22 | 5 | **3** |
| History on 10 machines: operations, violations | 20,469, 0 | 20,253, 0 | 20,031, **0** |
| History on one machine with disk faults: operations, violations | 17,667, 0 | 11,569, 0 | 13,441, **0** |

The faults on 9776d0a:

- **Simulation**, under 7 minutes on 88 cores: 13.1 million late requests, 1.9 million kills, 1.8 million server
  and 436,000 client power losses, 348,000 partitions, 87,628 old and 43,882 empty disks, and 43,658 rotted ones.
- **Ten machines**, 96 clients for 180 s at 20 ms and 0.2% packet loss: power loss 4 times on each server,
  3 times on both and once on each of 8 client machines; 3 two-way and 4 one-way partitions; 590 kills and
  269 pauses; 5% of requests aborted and 1% of replies lost.
- **One machine**, `bkv-bench history --clients 24 --duration 180s --bit-rot --disk-loss --seed 2758745450`:
  6 rounds of bit rot, 3 empty and 3 old disks, 5 outages, and kills and pauses.

The first run of that command on f29f9ba had 5 violations: five paused commands died at the moment at which
the launching shell exited. A stopped `sleep`, started in the same way, dies of SIGHUP. The table has the
same seed, started with `setsid`.

## Bugs fixed

Tests 2 to 5 fail without their fixes. The names lack the `Test` prefix.

| | bug | fix | test |
|---|---|---|---|
| 1 | A rotted `format` read as a newer version (before f29f9ba). | [simulation.md](simulation.md), bug 16 | `BitRotInTheVersionAndAnotherFieldIsDamage` |
| 2 | A leader's merge is in no clone, and could become a head on one server. After damage to that disk, `repair` never succeeded, or a lazy clone could never sync. 20 of the 22 seeds had these symptoms; not all were traced. Reading the code had missed it. | The second server commits the merge's slices first. Without both servers, a leader merges in its own clone. | `LeadersMergeSurvivesTheLossOfOneDisk` |
| 3 | The same, if the first server failed during the leader's push (seed 34826). | The push stops. | `LeadersMergeIsNoHeadOnTheSecondServerAlone` |
| 4 | `repair` failed for ever on a loss that only a lock's rollback copy showed (2 seeds). | It marks the server, and starts an epoch. | `RepairActsOnALossThatOnlyALockShows` |
| 5 | `verify` reported a loss on an intact server, after a power loss that kept the last bytes of an unsynced entry (seed 347658). | The audit reads provisional records again. | `AuditReadsProvisionalRecordsAgainBeforeItReportsALoss` |

Fix 2 costs time during an outage. On a shared 32-core machine, with the workloads of [hot-branch.md](hot-branch.md):

| | f29f9ba | 4d6f599 |
|---|---|---|
| 300 small lazy syncs, the slowest; three alternating runs | 4.4, 4.6, 4.5 s | 4.7, 4.4, 4.9 s |
| sustained, with a server down about 45% of the time: count, p50, p90, max; one run | 275, 3.1, 6.7, 16 s | 117, 9.9, 48, 72 s |

A leader that merged all offers into its own branch during an outage should recover most of that. It was not built.

## The three seeds that failed on 9776d0a

| seeds | cause | fix in e966d23 |
|---|---|---|
| 607065, 652320 | Lazy clones merged each other's partial pushes, and that disk was lost. Each head needs objects that only the other clone has, so neither can sync. Both seeds pass if each author pushes its own commit to a new branch. | A push that lacks an object still commits, as parts, the objects that it has. |
| 641674 | A rollback's delete was delayed for 170 s, across a restore and the repair. The restored record lacked the seal, a push in flight committed a slice in that pack, and the repair kept it. The delete then removed that server's copy of saved data; the other server had its own. | Fixed by `DistrustLateSlices` where the other server's record quotes a lost position first. The general case needs repair to copy every pack that was unsealed when the epoch started. |

## Changed fault tests

| change | verdict |
|---|---|
| The checker places each write at its return | As strict: a narrower interval admits no new order. |
| `pull` may exit 7 | As strict: it is checked as a read of an absent branch. |
| Exit 2 on an emptied disk | Weaker than the original, which was wrong, as a new client cannot tell that disk from a wrong URL. It excuses no exit 0. |
| The two tests of the rollback copy | As strict as the originals, after the review's corrections. |
| More than one push may be needed to sweep over 64 packs | The same final assertion, and as strict for locks and up to 64 packs. Only the time is weaker. |
| More than one repair may be needed | **Weaker.** Any error of the first repair was accepted, and a second repair ran whenever no epoch had started, which could hide an incomplete first one. Now the error must be corruption, and that repair runs only if a late request was possible. A second reader confirmed that this only adds conditions. |

`startCheckpointAdvance`, the offers and `yieldToLeader` showed no other fault on reading. The first had no
test of its own, and now has two. Both still pass without its check of the anchor, which is not the only guard.

## What the recorded histories do not check

Each of the five promises has a check, and "a push never changes a local branch" was added. These have none:

- that nobody waits for a lock, and that no promise depends on a clock (the simulation checks both);
- that pulls use the intact server during a loss: exit 8 is permitted until the repair ends, and exit 6 under any load;
- that each served head is readable and never moves back, for unsaved heads in a record with power or disk loss;
- merges with `--rules` or resolutions, a full disk, SFTP and local remotes.

The checker excuses one server's lack of a push that overlapped its disk loss. The one-machine records pass without that exception too.
