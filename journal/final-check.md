# Independent check after the last fixes

The checker wrote none of the product code. Every run had a new seed, and every run is counted here.

**All 17 histories on 5c44c6e pass, and so do all reproduction scripts.** No run, on any commit, lost a saved push or returned a wrong
value. Earlier commits [showed half of a push](#half-of-a-push). All of these runs used one overloaded machine.

## Separate machines

These runs were of e83d2fc and b8304f2, and **were not repeated**. They precede deltas, reuse paths, lock files, the leases of syncs and
the replay of pushes by healing.

40 clients with agents on four machines used two OpenSSH servers for 150 s. Each run had five real power losses of servers, two of
them simultaneous, and two partitions, one of them in one direction only. They gave 21,203 and 21,222 operations, and no violation.

## Histories on 5c44c6e

| `bkv-bench history` | half of the clients | seed | operations | violations |
|---|---|---|---|---|
| `--sftp --disk-loss` | 0.1 | 2236658738 | 2,198 | 0 |
| `--sftp --agents --disk-loss --duration 120s` | 0.1 | 329638293 | 4,607 | 0 |
| `--sftp --agents --disk-loss --bit-rot --self-heal --duration 40s` | 0.1 | 2794565749 | 3,160 | 0 |
| `--sftp --agents --disk-loss --bit-rot` | 0.2 | 2222847574 | 2,626 | 0 |
| `--sftp --agents --duration 120s` | | 785587297 | 3,826 | 0 |
| `--sftp --agents --disk-loss --bit-rot --duration 120s` | | 3098540381 | 5,646 | 0 |
| `--sftp --agents --disk-loss --bit-rot --self-heal --duration 40s` | | 4068072765 | 3,696 | 0 |
| `--sftp --agents --disk-loss --upgrade` | | 3519574211 | 2,869 | 0 |
| `--sftp --agents --servers 1 --duration 30s` | | 717822225 | 1,275 | 0 |
| `--disk-loss --bit-rot` | | 796137653 | 3,349 | 0 |
| `--stall-rate 0.02`, [directed](#half-of-a-push) | | 2764362155 | 3,231 | 0 |
| `--stall-rate 0.02 --bit-rot`, directed | | 2719664833 | 5,452 | 0 |

The mixed runs have format 1, `--upgrade` has both, and the others have format 2.

### A second recorder

`bkv-bench history` has no watchers and no faults of a running disk, and cannot notice a missing fsync. So a second recorder,
which shares no code with it and is not in the repository, ran 14 labs against two OpenSSH servers.

- **Load.** Nine labs repeatedly save a branch of their own, which is the case of the early commit. Five share `main`, two of
  them with `--rules`. Four are watchers, and five are lazy. Another clone sometimes syncs a lab's branch. Most values are
  numeric tables with irregular cells, and three commits of a run have 5.5 MB. Commits also edit, append to, truncate, rename, copy,
  swap, delete and revert values.
- **Durability.** A library that is preloaded into `sftp-server` logs what each fsync covers. Right after a save, the recorder
  copies only those bytes and directory entries of `lengths` and `packs/`. A clone of that *durable image* must have every
  saved commit. An emulated power loss drops or zeroes the rest, and deletes half of the locks that are not durable.
- **Checks.** A save is exit code 0, a watcher's `synced` event, or `saved` in `status`. Every later listing must contain it. At
  the end, each server alone must have every commit, and full and lazy clones export samples. Both disks are then replaced in turn.
  Before and after that, `reflog` must list each saved push with its author and time, or warn.

Every run also kills and pauses commands, agents, watchers and the processes of single SSH sessions.

| further faults | seed | commands | saves | violations |
|---|---|---|---|---|
| none; no push or sync exited 5 or 6 | 1096959009 | 7,715 | 2,555 | 0 |
| power loss on one or both servers, hung writes and fsyncs, a full disk | 4179383295 | 5,527 | 1,140 | 0 |
| power loss, with a round trip of 40 ms | 139263022 | 1,563 | 210 | 0 |
| a restore, bit rot, short packs or a failed fsync, each followed by two power losses | 3052433786 | 6,649 | 1,200 | 0 |
| restores, power loss and a killed `remote upgrade`; five labs run 0.1 or 0.2 until they are refused | 3291446302 | 4,758 | 830 | 0 |

Together they had 24 power losses and 149 durable images, and their first servers held 4,107 deltas and 1,996 reuse paths. In 3 of
3,370 lookups `reflog` omitted a push, with a warning. After both disks were replaced it warned in every run, so the warning says little.

The recorder can fail: a mutant of an earlier commit without the fsync of packs did within 3 s, and on a build before fd167db it
finds 91 pushes that `reflog` omits silently (seed 777584323).

### Reproduction scripts

All 32 scripts of earlier protocol, healing and availability faults pass. So do all 19 cases from trials as a user.

## Half of a push

A history of a build before fd167db failed `atomic` (seed 2455683965): a server listed one branch of a push without the other. Its
record was not kept. Deterministic tests found three faults of healing, each of which gives that result. All three pass on 5c44c6e.

| fault | duration | fixed in |
|---|---|---|
| An older push moves a ref on the lagging server while a step waits for pushes in progress. The step leaves that ref out, and copies the other. | until the next push or step | fd167db |
| The same, just before the step's append. The entry is refused, and repeated without that ref. | until the step's next entry | fd167db |
| One commit of a partial push is corrupt on its only server. The step copies the other branch. | until a clone restores the commit | c8f664d |

An ordinary history has about 30 pushes of two branches, of which healing copies about 4. The *directed* workload has about 400, and
half of its pushes go to one server. A replay of each server's final `lengths` then checks atomicity after every entry.

One of 6 directed runs before fd167db failed in the same way (seed 3787264744), and none of 12 since. That is too few to show a fix
by itself. The failing run's entries match the first fault, which lasted 18 s, so that is the probable cause of the original. The first
guess was the second fault, but that leaves a refused entry, and there was none.

## Earlier runs, and their failures

From the build before fd167db to b7d8534, `bkv-bench history` ran 25 times, and the second recorder 12 times. Besides the two failures
above, four runs failed for a fault of the test or of its machine.

| recorder | seed | failure | cause | correction |
|---|---|---|---|---|
| first | 499533823 | `fast-forward` | Bit rot took a server out of service. The repair replaced its unsaved, diverged head, and kept that as a `recovered/` branch, as docs/repair.md says. | The checker [accepts this case](#changes-to-the-history-checker-since-02), and promise 3 states it. |
| first | 841712921, 413137459 | Commands could not start. | The machine had reached its limit of processes. | None. |
| second | 3536680850 | A watcher never saved its last commits. | The recorder killed it as the load ended, and no longer restarted it. | Watchers are restarted until the last check. |

This file at b7c6484 has the 55 runs up to e83d2fc, four of which failed for faults of the tests. One of them showed that
`remote status` can report a healthy pair after a restore, until a client with the evidence connects. That version also lists the five
gaps that reading b8304f2 found, which are [fixed](push-verdict.md).

## The promises and their checks

"History" names a property of `bkv-bench check`. The names of tests lack the `Test` prefix.

| promise | history | other checks |
|---|---|---|
| 1. A saved push is on every server, and later reads see it | `saved`, `complete` | second recorder, simulation |
| 1. It is durable, and a watcher or `status` reports a save only then | none on one machine | second recorder |
| 2. No head names missing data; corruption gives no wrong value | `readable` | second recorder, simulation |
| 2. A push of several branches is atomic | `atomic`, except during a disk loss | second recorder, replay of `lengths`, `LostHeadWithholdsTheOtherHeadOfItsPush` |
| 3. Branches only advance, tags never move, and a refusal is right and moves nothing | `fast-forward`, `refusal` | simulation |
| 4. A killed or paused writer or agent corrupts nothing | `late-writes`, `recovery` | second recorder, simulation |
| 4. Nobody waits for a lock | none | `DeadClientsLockBlocksNobody` |
| 5. Equal heads and stored rules give one hash; a conflict changes nothing | `merge`, also across releases | simulation |
| 5. The same with resolutions or `--rules` | none | the second recorder checks only that no commit is lost |
| A local commit is durable; a push moves no local branch | `local` | `PowerLossAtEachFileOperation` |
| Corruption of one local file undoes no commit | none | `CorruptionOfAnyLocalFileLosesNothingSilently`, simulation |
| No promise depends on a clock | none | simulation |
| `BRANCH@{DATE}` is right or fails | none | `DatesAreRightOrAmbiguousUnderRandomFaults` |
| Exit codes mean what guarantees.md says; a read that exits 0 compared both servers | `exit-code`, `pair` | second recorder, simulation |
| A server is given up only on evidence; one hung or full disk gives exit code 5 | none | second recorder |
| A pair heals without an operator | `--self-heal`, which ends with `maintain` | second recorder, with background steps |
| An empty disk waits for `repair` | none | `MaintenanceLeavesAnEmptyDirectoryAlone` |
| `repair` restores an empty disk, a backup or bit rot under load | `--disk-loss --bit-rot` | second recorder, simulation |
| Pushes use the intact server during a loss | none: exit code 8 is permitted | second recorder |
| A fetch pushes back what every server lost, and needs no write access | none | `FetchPushesBackWhatEveryServerHasLost`, `PullWithoutWriteAccessMergesTheLostCommit` |
| A lazy clone gives a full clone's answers, and can push after either server's loss | `readable`, `recovery` | simulation |
| All releases work together on format 1 | `--old-bkv` | second recorder |
| `remote upgrade` works under load and can be repeated; a missed machine keeps its commits | `--upgrade`, without old clients | second recorder |
| A backup in the documented order has every earlier push | none: the other server supplies what it lacks | 36 backups under load, on 0.2 |
| A new URL gets no upload before it is checked | none | `ForeignServerIsRefusedWhileItsPeerIsUnreachable` |
| A withdrawn key stops working in 30 minutes | none | `WithdrawnKeyStopsWorkingAtTheMaximumAge` |
| A delta gives the committed bytes, from either server alone and in a lazy clone | `readable` | second recorder, simulation |
| A renamed, copied or reverted value is readable although it was not sent again | `readable` | second recorder, `PushOmitsValuesThatAnAncestorHas` |
| Format 1 gets no delta, and every renamed value | `--old-bkv` | second recorder, `Format1GetsNoDeltas` |
| A clone restores a value whose base is lost | none | `LazyCloneRestoresAValueWhoseBaseIsLost` |
| A lock that is a file expires, and its loss harms no saved push | `late-writes`, `recovery` | second recorder, `LockIsAFileOnlyInFormat2AndExpiresInBoth` |
| A killed or paused holder of a sync's lease costs only time | `saved`, `recovery`; no fault is aimed at a holder | `KilledHolderOfTheCatchUpLeaseCostsOnlyTime`, `PausedHolderOfTheCatchUpLeaseCostsOnlyTime` |
| Healing keeps each push's author and time, or `reflog` warns | none | second recorder, `EachServerKeepsTheReflogAndDatesThroughRepairs` |

## What this check does not show

- **Histories miss rare races.** They passed on commits in which the [simulation](simulation.md) and reviews then found pushes that
  [wrongly exited 0](push-verdict.md), and on commits that could show half of a push. On 0.2, 34 histories passed, and only directed
  scripts found its two losses of saved data.
- **The promises have limits**, which guarantees.md lists. Both recorders excuse one server for a push that was in progress at the moment
  of its restore. `atomic` does not cover a later push that brings one branch of a partial push to the other server.
- The emulated power loss leaves `format`, `buckets/` and the clients' disks as they are.
- No history restores both servers at once, or drops packets.

## Changes to the history checker since 0.2

| change | finding, by reading |
|---|---|
| Only 0.1 has the allowances of an old client | Stricter: 0.2 is held to the current rules for reads. |
| A `recovered/` branch may follow a split, or keep a tag | Wider, as healing now keeps both heads of a split. Its commit must still have been sent, and not refused. |
| A saved commit may be only on a `recovered/` branch | New and narrow. It needs a restore that no command noticed, and an intact server must still have the commit on its branch. |
| A listing omits a recovered head that its branch contains | A new check. |
| `repair` runs only in clones of the new build | Written by the checker. It leaves a repair fewer sources, and changes no check. |
| The repair of bit rot may replace a head | Wider. The two heads must have diverged, a new `recovered/` branch must keep the old one, and no read may lie between the repair and the change. `saved` is unchanged. Written by the checker, and reviewed by someone else. |

The checks of 0.1 and 0.2 are this file at c79c3ca and e58a721. That of 0.2 found that a checker must not believe the product's own
warnings: doctored histories passed in which a server that was reported as stale was empty, or intact. Its two failing histories
have since been [explained](history-checker.md#mixed-builds-and-recovered-heads).

## Open faults from a review of 5c44c6e

Both were reproduced with Go tests, which are not in the repository. No history or schedule found them.

- **A false exit 0.** `hasCopy` in `upload/verdict.go` follows only direct links. An interrupted push uploads a root, a parent and a child
  in slice L, and its clone pulls. Another clone pushes the same parent and child separately, so Y links to X, and X to L. After L is corrupted,
  the repeated push sees that, accepts Y as its copy, and reports `up-to-date`. A new clone then fails. The search must follow dependencies
  transitively. The [open seeds](simulation.md#the-long-run-at-5c44c6e) are in the same function, which rejects too much there.
- **Half of a push is restored,** since db04c79. A `kept/` head survives the first fetch that finds it on a server again, because
  `fetchAndTrack` releases only the heads that it expected. After a second loss, a fetch pushes one branch back without the other.

`warnOfKeptHead` also says wrongly that such a head was seen only at an earlier URL.
