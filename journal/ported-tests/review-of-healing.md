# Review of the ported tests of healing

A reviewer who wrote none of the code compared [membership-and-restores.md](membership-and-restores.md), [losses-and-verification.md](losses-and-verification.md) and
[simulation.md](simulation.md) with the originals at d64f50f1. The verdicts are model-labelled, and replace the rows there that they contradict. Names omit `Test`.

A script printed the difference of each test that has kept its name in `heal/recovery`, `heal/losstest` and `sim`, and the reviewer read every one. It ignored renamed fixtures and messages.
The renamed and the dropped tests were read whole, except for those at the end of this page.

## Weaker without a permitted reason, and now restored

Each of the first six rows failed before its fix, or had asserted the opposite.

| test | what the port had hidden | fix |
|---|---|---|
| `EpochOfARehearsedRestoreDoesNotOutrankTheIntactServer`, and likewise `RehearsedRestoreThatLacksAFastForward…` | Without the rename, a server that lacked a saved push was healthy, and the intact one was stale | [below](#a-newer-snapshot-without-a-saved-push) |
| `RepairRestoresALostServer`, `format` | `verify` passed | It is a problem once two reads agree. The file of a late upgrade is none |
| `RepairRestoresALostServer`, zeroed entries | `verify` passed, although the reflog had lost moves | `verify` and a full `repair` check every witness of the epoch. The scrub starts new epochs for such a loss |
| `RelayGetsPastDamageOnItsSource` | `verify` with one URL of a pair exited 0. Release 0.4 exits 5, as every read of heads must | It is partial again, unless `--allow-partial` is given |
| `FailingScrubDoesNotPreventReplication` | A rejected read was only a warning | It is the error of the step |
| new: `ReserveHoldsTheFencesOfEveryRef` | `remote gc` failed on a full disk | A step doubles the reserve until it has 800 bytes for each record, which is 4 MiB for 3,000 |
| `ServerStaysOutOfServiceIfTheOtherCannotReadAMissingCommit` | nothing any more | It has its name and assertion back |
| `RepairIgnoresCursorsWithImpossibleValues` | The damage of the second server was omitted | It is back |
| `ShortStepsDoNotRestartAReplicationForEver` | It ignored every error of a step | It accepts only the report of the lost value |
| `MaintenanceRestoresTwoCopies` | All eleven faults got eight days | Six get no time, one an hour, two a day, and two eight days |
| `HealingRestoresASliceWhoseRangesHoldAnotherPush` | It has another fault | `HealingRestoresASliceThatAnotherHasOverwritten` has the original one |
| `LateEntryOnAnOldBackup…`, `LateEntryOnALongerBackup…` | They were dropped, but a rollback of a disk snapshot keeps the identity | `LateEntryOnAnOldBackupLeavesTheOtherServerInService` has both |
| `KnownIssueTruncateFromBeforeARestoreCutsAPausedPush` | KB15 had no test, and is still open | The expected failure is back. The disk snapshot must now fall inside the push's append |

`StatusIgnoresTheLostPartsOfABrokenMove` comes from a seed that these changes shifted. `remote status` flagged a repaired server for the parts of a move that `absent` lists, and did so after each repair.

### A newer snapshot without a saved push

Two histories leave a member with an older snapshot and a push that the other lacks. In one, the older member is an old backup, and the push was lost long ago (UO7). In the other, both were rolled back,
saved a push, and the newer member was then restored from a later state. Release 0.4 took the newer member out of service in both, and the port in neither.

The order of the move separates them. A repair stores an order that is at least that of every move it has read. A witnessed move of the earlier epoch with a higher order can only follow a rollback.
The newer member is then stale too, unless it has the witnessed position. A wrong clock gives the answer of release 0.4 or that of the port, and neither loses a commit. Only a pair with different epochs sends a request for this.

### Zeroed earlier entries

The first version took the server out of service in the scrub. With both records damaged that stopped every push, although no commit was missing, so the scrub now only starts new epochs.
Finding the gap from the entries alone was rejected: a catch-up skips moves, and a torn entry leaves invalid bytes, so the two together would give false reports.
A bounded step checks the last 1,024 witnesses. An entry whose witness never arrived, or whose anchor has survived, is still not reported.

## Accepted

| test | verdict |
|---|---|
| `PushOnALostTreeNodeThatHidesALostValueIsRefused` | As strict. The value is hidden only if the table is lost too. With the table, the second test requires the restored node |
| `RetiredServerNeverServes` | An explicit admission undid a replacement in release 0.4 too. `OnlyAnExplicitAdmissionUndoesAReplacement` is unchanged |
| `LargeBacklogIsLeftToTheHolderOfTheLease` | The same assertions, for the copier of maintenance. A push now waits, which the simulation tests |
| `DocumentedRestoreRenewsTheMarkerOfASnapshot` | Its subject is gone. The documented restore draws a new name each time |
| `RestoreToBeforeAReplacement…`, `ForeignServerIsRefusedWhileItsPeerIsUnreachable` | They failed in every run until d7dcada8 and f9f239f4 fixed the product. Both passed 30 runs |
| `requireLossOrResend` and its two relatives | A success must leave a server from which a new clone reads every value, which is the promise |
| a restore that is renamed or admitted | The design requires the admission |

## Weaker, as a cost of the design

| test | trade-off |
|---|---|
| those with `runScrub`, and `CorruptionOfOldEntriesOnBothServersStopsNoPush` | Bit rot and a vanished pack wait for the weekly pass, and short files for the daily one. Release 0.4 found them in the next step on a small store, and in 160 to 400 days on one of 1.5 TB. Its idle `maintain` read 1.4 GB, and the limit is now 1 MB |
| `CloneFromARestoredServerCostsNoMore` | 3 more requests for each healed pack. Healing never writes a data file, which is what makes a late copy harmless |
| `RollbackWorksOnAFullDisk`, and each `tearPush` | A whole abandoned upload stays until `remote gc`, since a late entry may still name it. With the original reserve of 2,000 bytes the collection fails at its last fence: it writes 1,204 bytes after the step's files. The torn variant keeps 2,000, and the default is 256 KiB |
| `PushesAloneRollBackIfFileTimesNeverAdvance` | 16 pushes instead of one, since a listing of the locks in each push would grow with the fleet |
| `SyncsRestoreAMergeWhoseParentIsInAnotherClone`, `AuthorRestoresAPartialPushThatNoServerHas` | The author restores an unsaved head, and maintenance does not. No push of it has exited 0 |
| `RestoreThatRemovesTheSealOfARollbackLosesNoPush` | A pair no longer notices a rollback of one disk that removes only a seal, since a seal is no entry. KB15 can thus cut one of its two copies |
| `CorruptSliceBlocksOnlyWhatReachesIt` | An intact commit waits for the repair of a lost one that its slice reaches. The unit of a copy is the slice |

## The return to service

`ReturnedMemberAloneHasEverySavedPush` runs three syncing labs, two of them on one branch, with merges across branches. One member loses its disk in one of five ways. One or two healers run steps or quick repairs.
The other server is destroyed at the append that returns the member, or up to 1,000 requests later. The member alone must then have every commit whose sync has succeeded, and must refill an empty disk without any lab.
All 100 seeds passed, and CI runs 15.

**The bound of 64 moves is safe.** The comparison proves nothing about common moves in any case. The listings of step 4 restore their slices, without a bound. The bound only hides an old move that the member
alone has, and that has lost a slice. A saved push can link to that move only if the other member has its closure too:

- If the other member had the closure during step 4, that step has copied it, whether or not a move reached it.
- It cannot get the closure later from the stale member: a push copies from no stale server, and a healer verifies each slice.
- The author can send it later only under a link without a ref, which is no evidence on either server.

Every fifth seed has such a move, 72 moves back, on a member whose data files are halved.

A return is weaker than in release 0.4 in one respect. That hashed the whole member first, and this one hashes it afterwards. Bit rot on the member and the loss of its peer during that pass can lose a value, as they can
for any member in service. A full `repair` hashes first. A push that exited 5 during the last step of the return may be on the other member only.

## Mutations

| change of the product | result |
|---|---|
| the return copies no moves; it compares no listings | `ReturnedMemberAloneHasEverySavedPush` fails; 6 of its 15 seeds fail |
| a replaced server gets no notice | three tests of retirement fail |
| the scrub starts no epochs for lost entries | two tests fail |
| the scrub hashes nothing; the lease is no error | the tests never end |
| a stale member's mirrored moves count as evidence | **survives** three tests. The check of header and trailer, and step 4, cover the same faults |
| overlapping files are not compared | **survives** `HealingRestoresASliceWhoseRangesHoldAnotherPush`, whose pack differs in length. The simulation was not run with it |

## Flaky tests

`RepairOfGeneratedRacesKeepsSavedHeads` failed under load before any repair: the loser repeated the append that the test held, so its status was unknown. It now runs under a simulated clock.
After that, the three packages of `heal` ran five times, with 24 parallel tests on 3 threads and a load average of 50 to 140 on 32 cores. No test was flaky.

## Not examined

A [later review](../fault-test-review.md#the-rest-of-the-ports-to-format-3) has read the first three items, except the unchanged scripts, and the ports in `cli` and `branchsync`.

- In simulation.md: the replacements about upgrades, the second original of a row that has two, and the list of unchanged scripts.
- Of the other two pages: about 15 renamed tests, most of them former expected failures, and 13 of the 38 dropped ones, which concern earlier releases or deleted code. Those were judged by their rows.
- Changes inside fixtures that several tests share, such as `createLostRace`, beyond those named here.
- The ports in `cli` and `branchsync`, the code of the salvage, and any run on OpenSSH or as separate processes.
