# Independent check after the last fixes

The checker wrote none of the product code. Every run had a new seed, and every run is counted here.

**All 15 histories on e83d2fc pass.** No run, on any commit, lost a saved push or returned a wrong value. One reproduction
script still fails: `reflog` omits pushes after both servers have been refilled. Those runs used one machine.

## Separate machines

40 clients with agents on four machines used two OpenSSH servers for 150 s. Each run had five real power losses of servers, two of
them simultaneous, and two partitions, one of them in one direction only. e83d2fc gave 21,203 operations, and b8304f2, which has the last
change of the protocol, 21,222. Neither had a violation.

Histories miss rare races: 20 of a million schedules still fail on b8304f2 ([simulation.md](simulation.md)).

### Gaps found by reading b8304f2

All five have since been reproduced and fixed ([push-verdict.md](push-verdict.md)).

- A possible false exit 0: `dropRolledBackPacks` can refresh the view before `ConfirmShortMarkers` reads its baseline epoch, which hides
  a completed repair. The epoch should be read before `CheckPackSizes`.
- The same: a transport error in that confirming `Refresh` is only a warning.
- The same: a push that repeats an unfinished one with a new commit can clear `HasUnfinishedPush` without checking every pack.
- The same: `serverPush.verify` skips an offer's pack check after a fence.
- A possible false failure: `ListCheckedPacks` leaves `hasUnconfirmedMarker` set for the session's next push, which a fence then fails.

## Histories on e83d2fc

| `bkv-bench history` | half of the clients | seed | operations | violations |
|---|---|---|---|---|
| `--sftp --disk-loss` | 0.1 | 1646614060 | 2,149 | 0 |
| `--sftp --agents --disk-loss --duration 120s` | 0.1 | 931110268 | 5,405 | 0 |
| `--sftp --agents --disk-loss --bit-rot --self-heal --duration 40s` | 0.1 | 2907518524 | 3,138 | 0 |
| `--sftp --agents --disk-loss --bit-rot` | 0.2 | 1321292134 | 2,243 | 0 |
| `--sftp --agents --duration 120s` | | 1466483895 | 5,105 | 0 |
| `--sftp --agents --disk-loss --bit-rot --duration 120s` | | 2279693167 | 7,015 | 0 |
| `--sftp --agents --disk-loss --bit-rot --self-heal --duration 40s` | | 2982701279 | 3,854 | 0 |
| `--sftp --agents --disk-loss --upgrade` | | 325349879 | 2,556 | 0 |
| `--sftp --agents --servers 1 --duration 30s` | | 1962587535 | 1,262 | 0 |
| `--disk-loss --bit-rot` | | 1470306525 | 2,826 | 0 |

The mixed runs have format 1, `--upgrade` has both, and the others have format 2.

### A second recorder

`bkv-bench history` has no watchers and no faults of a running disk, and cannot notice a missing fsync. So a second recorder,
which shares no code with it and is not in the repository, ran 14 labs against two OpenSSH servers.

- **Load.** Nine labs repeatedly save a branch of their own, which is the case of the early commit. Five share `main`, two of
  them with `--rules`. Four are watchers, and five are lazy. Another clone sometimes syncs a lab's branch. Most values are
  numeric tables with irregular cells, and three commits of a run have 5.5 MB.
- **Durability.** A library that is preloaded into `sftp-server` logs what each fsync covers. Right after a save, the recorder
  copies only those bytes and directory entries of `lengths` and `packs/`. A clone of that *durable image* must have every
  saved commit. An emulated power loss drops or zeroes the rest.
- **Checks.** A save is exit code 0, a watcher's `synced` event, or `saved` in `status`. Every later listing must contain it. At
  the end, each server alone must have every commit and value.

Every run also kills and pauses commands, agents, watchers and the processes of single SSH sessions.

| further faults | seed | commands | saves | violations |
|---|---|---|---|---|
| none; no push or sync exited 5 or 6 | 1721370270 | 9,189 | 2,929 | 0 |
| power loss on one or both servers, hung writes and fsyncs, a full disk | 2114654136 | 5,693 | 1,346 | 0 |
| power loss, with a round trip of 40 ms | 3771913496 | 1,892 | 358 | 0 |
| a restore, bit rot, short packs or a failed fsync, each followed by two power losses | 443108791 | 5,579 | 1,048 | 0 |
| restores, power loss and a killed `remote upgrade`; five labs run 0.1 or 0.2 until they are refused | 4168157199 | 5,203 | 1,138 | 0 |

Together they had 26 power losses and 227 durable images. A mutant without the fsync of packs fails within 3 s.

### Reproduction scripts

All 32 scripts of earlier protocol, healing and availability faults pass. So do 18 of the 19 cases from trials as a user.

The other case restores the second server, repairs it, replaces the first disk, and repairs that. `reflog` then omits a push without
a warning, because healing copies heads and not their single moves. No commit is lost. docs/repair.md lists this as a limit.

## Earlier runs, and their failures

From 761af38 to b909f70, `bkv-bench history` ran 20 times (73,607 operations), and the second recorder 20 times (71,917 commands).
Four runs failed, each for a fault of the test.

| recorder | seed | failure | cause | correction |
|---|---|---|---|---|
| first | 3141081557 | A client of 0.1 refused its own clone. | After bit rot, the new `repair` had run there and converted it. | It runs only in clones of the new build. docs/upgrading.md now warns of this. |
| first | 3130018766 | No upgrade succeeded; no violation. | With `--self-heal`, losses followed each other throughout the load, and an upgrade needs both servers in service. | None. The second recorder upgrades between losses. |
| second | 4286504770 | Both servers stopped answering. | sshd ran the account's shell start-up files, and a killed session left a lock there. | sshd has its own `HOME`. |
| second | 2889148892 | Eleven syncs exited 5 after `maintain` had succeeded. | A restore had removed only the last entries. `maintain` copied them as a lag, and a lab that had seen them then flagged the server. | Every lab contacts the servers before the last `maintain`. |

The last one shows that `remote status` can report a healthy pair after a restore, until a client with the evidence connects.

Without an operator, a restored server returned to service in 2 to 13 s on loopback, or 10 to 20 s with power losses. With a round
trip of 40 ms it took 24 to 60 s, for about 20 MB. The machine was overloaded, so these are upper bounds.

## The promises and their checks

"History" names a property of `bkv-bench check`. The names of tests lack the `Test` prefix.

| promise | history | other checks |
|---|---|---|
| 1. A saved push is on every server, and later reads see it | `saved`, `complete` | second recorder, simulation |
| 1. It is durable, and a watcher or `status` reports a save only then | none on one machine | second recorder |
| 2. No head names missing data; corruption gives no wrong value | `readable` | second recorder, simulation |
| 2. A push of several branches is atomic | `atomic`, except during a disk loss | |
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

## What this check does not show

- **Histories miss rare races.** They passed on commits in which the simulation and reviews then found pushes that wrongly
  exited 0. On 0.2, 34 histories passed, and only directed scripts found its two losses of saved data.
- **Promise 1 has exceptions.** guarantees.md lists sequences of restores and truncates after which a push exits 0 while one server
  lacks some of its data. Both recorders also excuse one server for a push that was in progress at the moment of its restore.
- The emulated power loss leaves `format`, `buckets/`, `locks/` and the clients' disks as they are.
- No history restores both servers at once, or drops packets.

## Changes to the history checker since 0.2

| change | finding, by reading |
|---|---|
| Only 0.1 has the allowances of an old client | Stricter: 0.2 is held to the current rules for reads. |
| A `recovered/` branch may follow a split, or keep a tag | Wider, as healing now keeps both heads of a split. Its commit must still have been sent, and not refused. |
| A saved commit may be only on a `recovered/` branch | New and narrow. It needs a restore that no command noticed, and an intact server must still have the commit on its branch. |
| A listing omits a recovered head that its branch contains | A new check. |
| `repair` runs only in clones of the new build | Written by the checker. It leaves a repair fewer sources, and changes no check. |

The checks of 0.1 and 0.2 are this file at c79c3ca and e58a721. That of 0.2 found that a checker must not believe the product's own
warnings: doctored histories passed in which a server that was reported as stale was empty, or intact. Its two failing histories
have since been [explained](history-checker.md#mixed-builds-and-recovered-heads).
