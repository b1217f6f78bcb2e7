# Ported tests: membership, restores and catch-up

These are all tests of `internal/mirror`, and those of `internal/repair` about restores, replacements and healing. Names omit `Test`. Unless a row says otherwise, the new package is
`internal/heal/recovery`, and the test has kept its name. The statuses are model-labelled. These changes apply throughout:

- The servers are local directories, unless the test needs URLs of two kinds or the file server's faults. A pattern for `lengths` became one for the records of the branches.
- `expectRepair` adds `--admit` only for an empty or renamed directory. A test that restores every server in place, or that needs a new epoch, passes `--admit` itself.
- `runScrub` first advances the clocks by eight days, since a pass of the scrub begins once a week. Format 2 scrubbed in every step.

## Ported with a further change

| old package and test | change |
|---|---|
| `repair` `AppendOnlyPairReplicatesAfterAnAbandonedPush` | protects the files, as docs/backups.md does, and counts the truncates |
| `repair` `RehearsedRestoreOfBothServersRetiresNeither` | the restore is announced: renamed, or admitted |
| `repair` `InterruptedRepairContinues` | counts the bytes written to the target, since the progress includes the hash |
| `repair` `SecondLossDuringRepair` | counts likewise. An emptied source needs an admission of its own, also after the last batch |
| `repair` `RetiredServerWithAHigherEpochStaysOutOfService` | the restore is announced: renamed, or admitted |
| `repair` `OnlyTheLastAdmittedDirectorySavesPushes` | the restore is announced: renamed, or admitted |
| `repair` `ClonesContinueAfterABackupIsRestoredOnTheOtherMachine` | stricter: the first push is saved |
| `repair` `PackThatIsLostWhileARepairWritesItIsCopiedAgain` | loses the first copy after its write |
| `repair` `RepairIgnoresCursorsWithImpossibleValues` | has the files of format 3, and only short packs |
| `repair` `MaintenanceUnitesTwoStaleServers` | `repair --start` makes them stale, since a missing pack does not |
| `repair` `AuthorRestoresAPartialPushThatNoServerHas` | the server returns without the unsaved head, and the author's fetch pushes it back |
| `repair` `AppendOfAKilledPushDoesNotHideAShortPack` | checks `verify --quick` too, and the health only after the append |
| `repair` `QuickVerifyFindsAShortPackBehindUncommittedBytes` | an index file is derived, so its damage is no problem |
| `repair` `RollbackKeepsTheUncommittedBytesBehindAShortPack` | checks the bytes, since the server stays in service |
| `repair` `QuickRepairRestoresAShortPackBehindUncommittedBytes` | the same. It counts the rewritten slices |
| `repair` `RestoreOfAnOldBackupLeavesTheOtherServerInService` | one admission, as the backup has a replaced identity |
| `repair` `RehearsedRestoreThatLacksAFastForwardDoesNotOutrankTheIntactServer` | the restore is announced: renamed, or admitted |
| `repair` `HealingOfASmallPushReadsNoTableOfAnEarlierLargeUpload` | a `maintain` comes first. The index then reads most tables once more |
| `repair` `RepairRestoresALostServer` | **weaker:** `verify` may pass with a damaged `format`, or zeroed entries before the last. It also checks that `format` is restored |
| `repair` `RepairCatchesUpBothWaysAndLeavesASplit` | a repair without a loss starts no epoch |
| `repair` `CloneFromARestoredServerCostsNoMore` | **weaker:** 3 more requests find the range file of a healed pack (50 against 47 to 49) |
| `repair` `RelayGetsPastDamageOnItsSource` | damages the data file. `verify` of one URL exits 0 |
| `repair` `MaintenanceHealsAReplacementThatWasAdmittedUnderAnAlias` | the same |
| `repair` `RepairFindsARetainedPushWhoseSliceTheCloneHasForgotten` | the fetch may restore the head at once. The aborted append follows the slices |
| `repair` `LateAdmissionDoesNotReturnTheReplacedServer` | pauses before each write of a snapshot |
| `repair` `RetiredServerStaysOutOfServiceAfterARestoreAcrossEpochs` | the restore is announced: renamed, or admitted |
| `repair` `SavedTagReplacesAnotherOnAStaleSecondServer` | a real push makes the other tag |
| `repair` `RestoredServerAcceptsNoTagBesideAnUnreadableServer` | removes `state` or the store directory, since `format` decides nothing |

## Replaced

| old package and test | new test |
|---|---|
| `repair` `KnownIssueInterruptedCopiesStayOnceTheReserveIsUsed` | `InterruptedCopiesAreRemovedOnceTheReserveIsUsed` (XV5) |
| `repair` `LostHeadWithholdsTheOtherHeadOfItsPush` | `AuthorRestoresACorruptPartialPushOfTwoBranches`: refs move separately |
| `repair` `RepairAdmitsACompleteBackupAfterARollbackHasDeletedItsMarker` | `RepairOfABackupThatLacksNothingRetiresTheOriginal`: no client can undo the rename |
| `repair` `KnownIssueRestoreOfBothServersDoesNotRetireTheMovedOne` | `RestoreOfBothServersRetiresTheMovedOne` (PR5) |
| `repair` `KnownIssueAdmissionOfAnUnmarkedCopyDoesNotRetireTheOriginal` | `AdmissionOfAnUnmarkedCopyRetiresTheOriginal` (MV1) |
| `repair` `KnownIssueRehearsalThatHealsASpareRetiresTheIntactServer` | `RehearsalThatHealsASpareLeavesTheIntactServerInService` (YQ6); the restore is announced: renamed, or admitted |
| `repair` `PushThatSpansALossAndItsRepairIsNotSaved` | `PushThatSpansALossAndItsRepairIsSavedOnTheNewDisk`: the push starts again |
| `repair` `LostCommitDoesNotBlockAnUnrelatedCommitInADependentUpload` | `CorruptSliceBlocksOnlyWhatReachesIt` of `catchup`. **Weaker:** the unit is the slice, so that commit waits for the repair of the lost one. The server is out of service until then in both formats |
| `repair` `KnownIssueEarlierReleaseHealsARetiredServerWithoutDerivedFiles` | `RetiredServerStaysOutOfServiceWithoutDerivedFiles` (TS5). No earlier release can write |
| `repair` `KnownIssueOldBackupWithALostPushTakesTheOtherServerOutOfService` | `OldBackupWithALostPushLeavesTheOtherServerInService` (UO7) |
| `repair` `KnownIssueRestoreToBeforeAReplacementReturnsTheRetiredServer` | `RestoreToBeforeAReplacementLeavesTheRetiredServerOutOfService` (UI1) |
| `repair` `KnownIssueExchangedServersWithOneNewURLAreRefused` | `ExchangedServersWithOneNewURLAreAccepted` (YP1) |
| `repair` `PartialPushSurvivesCorruptionBeforeTheCheckpoint` | `PartialPushSurvivesCorruptionOfEarlierEntries` |
| `repair` `CorruptionBeforeBothCheckpointsStopsNoPush` | `CorruptionOfOldEntriesOnBothServersStopsNoPush` |
| `repair` `KnownIssueTruncateFromBeforeARestoreCutsAPausedPush` | `PartsOfAnUnconfirmedLastUploadAreWrittenAgainAfterARollback`, and `LateTruncateAfterAnAnnouncedRestoreLosesNoSavedPush` of `sim` (KB15) |
| `repair` `ReplicationRestartsIfManyCommitsBeforeItsCursorAreMissing` | `RepairCopiesThePushesThatALostValueHasBlocked` |
| `repair` `ConcurrentRepairsRestoreAPushFromTheCopyOfARetainedPack` | `ConcurrentRepairsRestoreAPushFromARetainedPack` |
| `repair` `MaintenanceThatPausesBeforeItsAdmissionLeavesTheReplacedServerRetired` | `LateAdmissionDoesNotReturnTheReplacedServer`, at its first write |
| `repair` `LabSyncsAfterTheRestoreOfABackupWithTheMarkersOfLaterEpochs` | `LabSyncsAfterTheRepairOfARestoreAcrossEpochs`: epochs have no markers |
| `remote/upload` `KnownIssueRepairFailsIfNoConnectionOutlastsACheckpoint` | `RepairEndsIfNoConnectionOutlastsADerivedFile` (KB27), with 1,000 tags, so that a file exceeds the limit |

## Ported

| old package | tests |
|---|---|
| `mirror` | `CloneOfOneServerUploadsNothingToAnotherRepository`, `NewURLsAreAcceptedInEitherOrder`, `RehearsalOnASpareIsNotPublishedAfterItReplacesAServer`, `NewTagNeedsTheFirstServerAlthoughItsURLIsTheSecond`, `TwoNewURLsOfOneServerSaveNoPush`, `RestoredServerIsNoticedAndMarked`, `RestoredServerIsNoticedWhileTheOtherIsDown`, `PartialReadReturnsItsResultAndTheCause`, `ServerThatHasLostDataIsStillCompared`, `CorrectedURLMarksNoServerAsStale`, `ForeignServerIsRefusedWhileItsPeerIsUnreachable`, `InitRemoteRefusesUnsuitableDirectories`, `FailedInitIsRepeatable`, `NegativeTimeoutsAreRefused`, `NewPairIsAcceptedAfterOnlyTheSecondURL`, `CorrectPairIsAcceptedAfterAnySequenceOfURLs`, `RepairFillsAnEmptyServerWhoseNewURLIsGivenInEitherOrder` |
| `repair` | `InterruptedCopiesDoNotAccumulateOnAStaleServer`, `RetriedCopyDoesNotTakeTheSpaceOfTheReserve`, `AppendOnlyPairHealsALossOfData`, `ConcurrentRepairsBesidePushes`, `RepairReturnsAnEmptiedTagToItsCommit`, `FetchFromAnotherRepositoryLeavesAnEmptiedTag`, `FetchReturnsAnEmptiedTagAfterARestore`, `RetiredServerStaysOutOfServiceAfterTheOtherServerLosesData`, `CopyThatMaintenanceHasHealedRetiresTheOriginal`, `PushAfterTheRepairOfARestoreAcrossEpochsIsSaved`, `RestoreWithoutARepairIsALossInAnyEpoch`, `ShortestStepsSurviveRandomLosses`, `CorruptHeaderOfAPartIsRepairedAcrossSteps`, `RepairDoesNotReturnAServerThatAnotherHasFoundShort`, `CommitInAReusedPartIsCopiedWithItsValues`, `SecondRepairIgnoresPositionsFromBeforeTheFirst`, `LossOnBothServersIsAcceptedByOneCommand`, `MaintenanceRestoresTwoCopies`, `MaintenanceSurvivesRandomLosses`, `MaintenanceCopiesPartialPushesInBothDirections`, `MaintenanceCopiesNothingThatALaterPushHasSent`, `MaintenanceLeavesAnEmptyDirectoryAlone`, `AcceptedLossLeavesOnlyReadableHeads`, `SavedHeadReplacesADivergedOneOnAStaleServer`, `RestoredRecordIsNoticedAfterItHasGrownAgain`, `QuickRepairHashesAPackThatAnUploadHasExtended`, `ServerStaysInServiceAfterTheRepairOfAnUnnoticedRestore`, `CommitsAfterAnAcceptedLostValueGetTwoCopies`, `LateEndOfARepairDoesNotReturnItsBackupToService`, `KnownIssueHealingReplacesTheUnsavedHeadOfARestoredServer`, `KnownIssueHealingReplacesAMergeableUnsavedHead`, `RepairRestoresAnObjectOfALargeUploadAfterItsLossWasAccepted`, `LateScrubCursorDoesNotReportAnAcceptedLossAgain`, `RepairSplitsSlicesThatNoConnectionOutlasts`, `RepairOfGeneratedRacesKeepsSavedHeads`, `RepairSurvivesRandomDamageAndFaults`, `RepairReportsAnObjectThatNoCopyHas`, `RepairReplacesDamagedLocalObjects`, `SingleServerStaysOutOfServiceUntilItsHeadsAreRestoredOrDiscarded`, `EntriesAfterALostOneAreSalvagedWithoutAClone`, `RepairTakesOverNoOtherDirectory`, `LostServerIsNotRestoredWithoutTheOther`, `EachCloneRestoresWhatItSavedAfterBothServersWereLost`, `ShortStepsDoNotRestartAReplicationForEver`, `MaintenanceAdmitsNoDirectoryThatIsEmptiedDuringAStep`, `RepairsInACloneThatHasNeverFetchedChooseDifferentEpochs`, `OneRepairSupersedesTheLostEpochsThatALabHasReported`, `LabSyncsAfterTheRepairOfARestoreAcrossEpochs`, `RestoreToBeforeTheReplacementOfTheOtherServerCopiesOnlyWhatIsMissing`, `MaintenanceDoesNotReturnARetiredServerToService`, `LazyCloneOfOneServerIgnoresAnAcceptedLoss`, `RemovedRemoteKeepsTheHeadsThatNoLocalBranchIncludes`, `RepairDiscardsACorruptLocalObjectOnlyWhileNothingRefersToIt`, `FullDiskDoesNotBlockTheProbeOfMaintenanceAndRepair`, `RepairRestoresATagThatOnlyTheSecondServerHasRetained`, `LazyCloneSyncsItsLostTagOnceABranchHasTheCommitAgain`, `SyncOfAnotherBranchPushesBackAKeptTag`, `RetiredServerStaysOutOfServiceWithoutDerivedFiles`, `OnlyAnExplicitAdmissionUndoesAReplacement`, `CopyOfTheOtherServerIsRefused`, `MaintenanceWithATestCopyDoesNotRetireTheRealServer`, `RepairOfTheOriginalServerSupersedesAnInterruptedAdmission`, `InterruptedAdmissionOfAnEmptyDiskDoesNotRetireTheOtherServer`, `MaintenanceDoesNotHealTheOtherServerFromARetiredOne`, `ReplacedServerCanReplaceTheOtherOne`, `RepairOfABackupThatLacksNothingRetiresTheOriginal`, `MaintenanceWritesNothingIntoAnotherRemoteWithoutFormat`, `StatusCountsALostHeadThatKeepsBothServersStale`, `RepairStoresNoPositionOfAnotherRepository`, `SavedTagReplacesAnUnsavedOneFromABackup`, `RestoredServerDoesNotAcceptTheNameOfALostTag`, `MaintenanceThatOverlapsAReplacementLeavesItInService`, `MaintenanceGivesTheEarlierURLsNoHeadOfTheNewOnes` |
| `cli`, in place | `DocumentedRestoreWorksForTheConfinedAccount`, `RepeatedDocumentedRestoreKeepsEachEarlierContent` and `OpenSSHGuides` run docs/backups.md |
| `branchsync`, in place | the four tests of `catch_up_test.go`. They count the uploaded bytes, since a repeated copy replaces one file |

## Dropped

| reason | tests of `repair` |
|---|---|
| refs of one push move separately | `CatchingUpOnMoreThanOneFrameKeepsPushesAtomic`, `ConcurrentMoveOfOneRefDoesNotSplitACopiedPush`, `LargePushOfAStaleServerLeavesTheOtherInService` |
| no earlier release writes to the remote | `MaintenanceRestoresTheDirectoryThatStopsEarlierReleasesFromHealing`, `EarlierReleaseCannotHealTheOtherServerFromAReplacement`, `MaintenanceCopiesTheAdmissionToAServerThatAnEarlierReleaseHasHealed`, `PushFlagsARetiredServerThatAnEarlierReleaseHasHealed`, `KnownIssueLabReportsTheLostEpochsOfAnEarlierRelease` |
| nothing truncates a retained pack, so it has no copy | `DelayedAppendDoesNotPreventTheRestoreFromARetainedPack`, `CopyOfARetainedPackDoesNotHideTheLossOfCommittedBytes`, `CopyOfRetainedPacksDoesNotLeaveTheDiskFull` |
| epochs are random, and one snapshot has both | `EpochIsNotReusedIfTheOtherServerRefusedItsEntry`, `MaintenanceRecordsTheEpochOfAnInterruptedFence` |
| a request for a later identity cannot reach an old backup, and a seal is no entry | `LateEntryOnAnOldBackupLeavesTheOtherServerInService`, `LateEntryOnALongerBackupLeavesTheOtherServerInService`, `LateEntryBehindUnconfirmedZerosTakesTheOtherServerOutOfService` |
| no shared record, lock positions, closure cursors or upgrade to format 2 | `LockOfACopiedClonePrecedesThePushesOfTheOtherCopy`, `PushLeavesAPackWhoseLastEntryIsFarBackToALaterCheck`, `ClosureCheckOfALargeUploadIsResumedAndNotRepeated`, `UpgradeFollowsALongScrubOfACorruptPackEnd` |
| a unit test of deleted code | `HeadThatMayHaveBeenSavedHasNoSavedRival` |
| a restore has no marker | `DocumentedRestoreRenewsTheMarkerOfASnapshot` of `cli` |
