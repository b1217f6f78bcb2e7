# Ported tests: dates and the reflog

Every old test is in `internal/timeline`. Names omit the prefix `Test`. The new package is `internal/transfer/reflog`, unless a row names `upgrade`.
A repair after a restore first renames the store directory and admits it, unless the row says otherwise. [format-3-dates.md](../format-3-dates.md) lists the faults that the port has found.

## Ported

| old test | difference |
|---|---|
| `BackdatedCommitDoesNotChangeDates`, `MoveWithoutAnUploadRecordsTheServersClock`, `WrongServerClocksLeaveDatesUsable`, `RelativeDateNeedsAConfirmedClock`, `ServerThatIsRefilledWithinASecondStillContradictsAWrongClock` | none |
| `RecoveredBranchShowsAGapOnASingleServer`, `PushAfterARestoreOfEveryServerMarksTheGap`, `GapSurvivesTheReplacementOfBothDisks`, `ReflogListsACatchUpAtItsOriginalPosition` | none |
| `DatesAreRightOrAmbiguousAfterOverlappingFaults`, `EachServerKeepsTheReflogAndDatesThroughRepairs` | none; the same seeds |
| `NoMajorityOfClientsOverrulesTheServers` | also two servers that are equally fast, or equally slow |
| `SlowReplyDoesNotDateThePushOfAWrongClockTooEarly` | asserts that a reply was delayed |
| `NeighboringEntriesCorrectAWrongClock` | also on one server. The cases with entries of release 0.1 are in the differential test below |
| `DateInsideTheGapsOfBothServersIsAmbiguous` | with announced and unannounced restores, in place of the case of release 0.1 |
| `DatesAreRightOrAmbiguousUnderRandomFaults` | The draw that selected entries of release 0.1 selects announced restores. Outages always draw their repair, so the events of those seeds differ |
| `DelayOfAKilledPushGivesNoWrongHead`, `HealedServerKeepsTheDelayOfAPush`, `HealedServerKeepsTheUnknownDelayOfAKilledPush` | The kill rejects every append after the first entry, and the test asserts that the delayed entry has arrived |
| `CompleteBackupOfOneServerLeavesNoGap`, `KnownIssueRestoredServerThatHasMissedAPushLeavesAGap` (XV2) | one table, `CompleteBackupOfOneServerLeavesNoGap`, which checks the head at every date |
| `AnyClientClocksAreSafeWithARightServer`, `AnyServerClockIsSafeWithRightClients`, `OrderAloneExposesAMinorityOfWrongClocks` | in `upgrade`, which now has those rules; the same seeds |
| `KnownIssueDelayOfAnEarlierReleaseGivesAWrongHead` (H1) | in `upgrade`, and still an expected failure there |

## Replaced

| old test | new test | why |
|---|---|---|
| `DelayedEntryGivesNoWrongHead` | the same name | **Weaker, for review:** a maintenance step bounds the time of the killed push. In format 2, the next push to any branch did |
| `PushThatCatchesAServerUpLeavesAGap`, `BranchThatWasCreatedDuringAnOutageLeavesAGap` | `PushThatCatchesAServerUpCopiesTheDates`, `BranchThatWasCreatedDuringAnOutageKeepsItsDates` | The push copies the missed move, so the date must give its head. `AlternatingOutagesLeaveAGapOnEachServer` has the gap |
| `RestoreThatOnlyItsMarkerShowsIsAGap` | `RestoreOfEveryServerIsAGap` | The rename replaces the marker. Before the admission, a date and a push must fail |
| `ServerThatHasRecordedItsRestoreDoesNotConfirmABackup` | its case "pair" | No server records a restore by itself |
| `ServerThatWasFilledFromABackupDoesNotConfirmIt`, `KnownIssueEarlierRepairFromABackupLeavesNoGap` (YP4) | its case "empty second server" | No earlier release can fill a server |
| `KnownIssueDeletionOfDerivedFilesExtendsTheGapOfARestore` (XV3) | each of its cases deletes `buckets/` | The gap is in `state` |
| `RestoreOfABackupThatHasTheMarkerOfAnEarlierRestoreIsAGap` | `RestoreOfABackupFromAfterAnEarlierRestoreIsAGap` | There is no marker |
| `RestoreThatIsNoticedAfterTwoPushesIsAGap` | the same name | An announced restore takes no push. So the restore is unannounced, and the lost push's author repairs too. In neither format does anything else date such a restore |
| `DivergedServersGiveBothHeads` | `DateDuringASplitIsRefused`, which existed | It has real servers |

## New

`upgrade`'s `UpgradeKeepsTheDatesAndTheReflogOfRelease04` has 120 remotes of the two seeded scenarios, with entries of release 0.1, and the answers of the program of release 0.4.

## Changed tests of format 3

| test | change |
|---|---|
| `RelativeDateNeedsAServersClock` | Two servers no longer outvote the reader, so that case must refuse. The answer is now required with one wrong server |
| `DateGivesTheRightHeadOrARefusal` | A seed with a wrong client may refuse dates. Seeds 2 and 14 have wrong servers only, and must refuse none. No wrong head is permitted, as before |
| `upgrade`'s `DateGivesTheRightHeadOrARefusal` | **Weaker, for review:** it permits a wrong head between the stated and the true time of an entry without a server time. Release 0.4 gives the same head for each of those dates. Refusing them refuses every date of release 0.1 |
| `CostOfADateAndOfRecentMovesIgnoresTheAge` | Stricter: new clones and 600 branches, with the same limit |
