# Independent check after the last fixes

The checker wrote none of the product code. No failing run was repeated.

## The last runs

**Two histories on 866b40f fail.** No run lost a saved push or returned a wrong value. Half of the clients are c79c3ca
(`--old-bkv`) in each. Two fixes, 654644b and 660a110, came later, and only the last two short runs include them.

| commit | `bkv-bench history` | seed | operations | violations |
|---|---|---|---|---|
| 866b40f | ten machines | | 9,115 | 0 |
| 866b40f | `--sftp --disk-loss --bit-rot --self-heal --agents --duration 30s` | 1762193537 | 2,339 | 0 |
| 866b40f | `--sftp --disk-loss --self-heal --duration 30s` | 1489192718 | 2,356 | 0 |
| 866b40f | `--sftp --disk-loss --agents --duration 80s` | 2617656910 | 3,073 | 1 |
| 866b40f | `--disk-loss --bit-rot --duration 80s` | 3592922971 | 5,136 | 15 |
| 660a110 | `--sftp --servers 1 --agents --duration 25s` | 629286281 | 1,042 | 0 |
| 660a110 | `--disk-loss --bit-rot --self-heal --duration 12s` | 778299359 | 1,635 | 0 |

The ten machines were two OpenSSH servers, with 20 ms of delay and 0.2% packet loss, and eight that ran
`history --urls URL0,URL1 --clients 8 --agents --duration 100s`, checked with `check --clock-skew 100ms --power-loss`.
Power failed once on each server, once on both and 4 times on client machines. There were 2 two-way and 4 one-way
partitions, 391 killed or paused commands, and 533 killed or paused agents.

Both failures have since been [explained](history-checker.md#mixed-builds-and-recovered-heads). They were:

- **1 violation: a recovered tag.** A push put a tag on the first server only, which was then restored. A client of
  c79c3ca gave that name to another commit on the second. Both exited 5. `repair` kept the first commit as the branch
  `recovered/TAG-HASH`, which the checker calls unsent, because it knows only recovered branches. The checker
  seems wrong here.
- **15 violations: the intact server was reported as stale,** for about 2 s, just after `repair` had returned the other
  one, whose `format` had rotted, to service. Current clients warned, or exited 5. The cause was not found. A guess is
  the epoch that `repair` starts on the intact server, beside clients of c79c3ca. Only the check added below sees this.

## Open failures of the simulation

The authors of the fixes ran these. No million has passed yet. A seed replays only at its commit.

| commit | schedules | failing seeds |
|---|---|---|
| 866b40f | 1,000,020 | 8 |
| 744edb0 | a million, stopped after about a third of its time | 5 |
| 4fae190, since reverted | 1,000,020 | 20 |

None of them reported a lost saved push or a wrong value.

| commit | seeds | failure |
|---|---|---|
| 866b40f | 6632198 | `repair` never ends. The record is corrupt, and a part's table rots behind the scrub. Each copy reuses that part, and so counts as lost. |
| 866b40f | 6515791, 6114138, 6116511, 6285507, 6299147 | A client of c79c3ca refuses a fenced server, which then loses power. Probably the allowance ends when that removes the fence. |
| 866b40f | 6799760 | `repair` fails with "a pack was sealed during the upload". |
| 866b40f, 744edb0 | 6413557, 8523212 | A corrupt object remains after the manual repair. |
| 744edb0 | 8337101 | `repair` refuses a directory for its own `format` file. |
| 744edb0 | 8988498 | A command fails on a corrupt object although one server is intact. |
| 744edb0 | 8756321, 8973822 | Unexpected errors, not traced. |
| 4fae190 | 10151234, 10755776 | A push finds a short pack after the recovery. |
| 4fae190 | 10005524, 10222150, 10189560, 10048184 and 10 more | An object is missing on one server after healing. |
| 41278a6 | 4466699 | With all checkpoints corrupt, a replay reports an old fence as having cleared a stale flag. |

4fae190 fixed the endless repair, and has a directed test for it. It was reverted because the missing objects appeared only
with it. The mechanism is unknown: those 14 seeds still fail if its extra reads are made and their result is ignored.

Other known gaps:

- Parts that c79c3ca wrote have no table digest in their headers, so a repair can take another slice's records for theirs.
- On a single server, the merge of a leader with a lazy clone has one copy.
- A maintenance lease is renewed without progress, so a stalled step blocks the other clients' background healing.

## Earlier runs

- **ad5f319, ten machines**, 64 clients for 150 s over SFTP, with agents and half of them c79c3ca: 9 power losses (3 of
  both servers) and 10 partitions. 10,453 operations, no violation.
- **964b244 to ad5f319, one machine**, 24 histories with various flags: 75,496 operations and **one violation**. With
  `--sftp --agents --old-bkv OLD --duration 90s --seed 1901040534`, a clone exited 1 instead of 6, because its server
  refused connections during the storage probe. That client was c79c3ca, and 52bec15 has the fix. The checker still
  reports it, so a mixed history can fail in this way. The first ten runs preceded the stricter checks below.

## The promises and their checks

"History" names a property of `bkv-bench check`. The last column comes from reading the tests and their names,
which lack the `Test` prefix.

| promise | history | other checks |
|---|---|---|
| 1. A saved push is on every server, and later reads see it | `saved`, `complete` | simulation |
| 2. No head names missing data; damage gives no wrong value | `readable` | simulation |
| 2. A push of several branches is atomic | `atomic` | |
| 3. Branches only advance, tags never move, and a refusal is right and moves nothing | `fast-forward`, `refusal` | simulation |
| 4. A killed or paused writer or agent damages nothing | `late-writes`, `recovery` | simulation, without agents |
| 4. Nobody waits for a lock | none | `DeadClientsLockBlocksNobody` |
| 5. Equal heads and stored rules give one hash; a conflict changes nothing | `merge`, also across the two builds | simulation |
| 5. The same with resolutions or `--rules` | none | none under faults |
| A local commit is durable; a push moves no local branch | `local` | `PowerLossAtEachFileOperation` |
| Corruption of one local file undoes no commit | none | `CorruptionOfAnyLocalFileLosesNothingSilently`, simulation |
| No promise depends on a clock | none | simulation |
| `BRANCH@{DATE}` is right or fails | none | `DatesAreRightOrAmbiguousUnderRandomFaults` |
| Exit 0, 3, 5 and 6 mean what guarantees.md says; a read that exits 0 compared both servers | `exit-code`, `pair` | simulation |
| A full disk or failed fsync fails a push; a fetch needs no write access | none | simulation (full disk), `FailedSyncOf…`, `PullWithoutWriteAccess…` |
| A pair heals without an operator; an empty disk waits for `repair` | the audits of `--self-heal`; none | simulation, `MaintenanceLeavesAnEmptyDirectoryAlone` |
| `repair` restores an empty disk, a backup or bit rot under load | the audits of `--disk-loss --bit-rot` | simulation |
| Pulls and pushes use the intact server during a loss | none: exit 8 is permitted until it is healed | simulation; read by hand, below |
| A fetch pushes back what every server lost | only that a recovered branch has sent commits | simulation, `FetchPushesBackWhatEveryServerHasLost` |
| A lazy clone gives a full clone's answers, and can push after either server's loss | `readable`, `recovery` | simulation |
| A push that exits 8, 1 or 6 can be repeated | `recovery`, for 6 and 8 | simulation |
| A backup in the documented order has every earlier push | none: the other server supplies what it lacks | none found under load |
| A new URL gets no upload before it is checked | none | `ForeignServerIsRefusedWhileItsPeerIsUnreachable` |
| A withdrawn key stops working in 30 minutes; the watcher retries | none | `WithdrawnKeyStopsWorkingAtTheMaximumAge`, `watch.txtar` |

No history combines power losses with restores, or restores both servers. `--self-heal` ends each load with
one `bkv maintain`, so it does not show that background steps alone suffice.

In the first 15 histories, I read each exit 8 of a current client of the pair. Either the intact server did not answer,
or the push had a new tag and the first server was stale. Clients of c79c3ca also exit 8 while `repair` starts an epoch.

## Changed fault tests

| change | finding | now |
|---|---|---|
| A server reported as stale counts as compared | **Weaker.** The checker believed the warning. Doctored histories passed in which that server was empty, or intact. An old head was still caught. | The report must overlap an injected loss, and an empty server does not count. |
| A fetch that keeps a lost head is not the server's head | **Weaker.** The read was dropped. Doctored histories passed in which it hid a newer head, or the client had only listed that head. A missing saved commit was still caught. | The kept head must contain the server's, and come from a fetch or an accepted push. |
| `recovered/BRANCH-HASH` is checked against `BRANCH` | As strict. It catches a refused or unsent commit, a wrong hash, a recovery without a loss, and a saved head that left its branch. | Three more doctored histories. |
| The simulation's pull accepts `ErrNotFound` | **Weaker.** It checked the clone's remote branches. A mutant that reports two matching branches as none passed 400 seeds. | It is checked as a read of no branch. The mutant fails 25 seeds. |
| `BackdatedCommitDoesNotChangeDates` (edfd24e) | Stricter. It fails if sessions take their clock from `GetTime` again. | Unchanged. |
| `SecondLossDuringRepair` loses the source earlier (0d2f232) | **A case was lost.** At the old time, `repair` now succeeds, and rightly: both servers are intact, 20 of 20 times. | Both times are tested. |
| `TransfersFinishOnShortLivedConnections` (0d2f232, whose message omits it) | **Weaker.** Resets went from every 400,000 bytes to 600,000, and the download bound from 1.2 to 1.5. The original failed 7 of 20 runs, by uploading 1.503 to 1.524 times the data. | 14b9da5 fixes the upload and restores the limits, which hold 20 of 20 times. |
| The simulation's `checkRepair` became `checkHealing` | Stricter, by reading: with an intact server and intact clones it forbids a manual repair, and it requires equal refs and `verify`. It does trust `remote status` on whether other clones are needed, as they were in 387 of 1,738 recoveries. | Unchanged. |
| A refused push moved none of *its* heads, instead of no ref | Narrower, and equal to the promise of exit 3. The same process may now replicate other refs, whose moves are still checked for descent and closure. | Unchanged. |
| The allowances in docs/simulation.md | Each concerns a fault or client that the simulation did not have before. Two were missing from the manual. | Documented. |
| A simulated SFTP reset fails every pending request (8e571ba) | As strict. The old model did what `sftpfile` cannot, a new test checks that, and those requests can still land late. | Unchanged. |
| `MonitorsNeverGiveUpBothServers` ends one operation a second later (e9fa5ce) | The old test was wrong, as its `HasPeerFailed` never became true; it fails 351 of 3,000 runs. The new one still fails without the guard. It **does not cover** the moment between the return of `Monitor.Run` and the caller's `setError`, in which, by reading, both servers can be given up. | Open: exit 6 instead of 5, and no loss. |

## Corrected documents

guarantees.md promised that every fetch that exits 0 sees every saved push, which is false with `--allow-partial` and
for c79c3ca. It omitted that a restored first server can reuse a lost tag's name, which the simulation allows, and the
exit 8 of a new tag. repair.md said that any loss of the source stops a repair, and omitted c79c3ca's exit 8.

## The previous release

Its check is this file at c79c3ca. It found that a leader's merge, which is in no clone, could become a head on one
server and be lost with that disk. Without both servers, a leader therefore merges in its own clone. With a server
down 45% of the time, that raised the median sync of a [hot branch](hot-branch.md) from 3.1 s to 9.9 s.
