# Ported tests: the directed simulation

These are the directed tests of `internal/sim`, and the package is the same unless a row names another. Names omit `Test`. The statuses are model-labelled, and nobody else has reviewed them.
Of the 72 tests whose scripts knew the old files, 67 are ported and 5 replaced. Another 61 had been classed as not applicable by their subjects. On reading them, 58 had a fault that format 3 can have too.

These changes apply throughout:

- Where format 2 needed an abandoned push to roll back, `tearPush` leaves half a slice. A whole upload stays until `remote gc`, which therefore stands in for the rollback that removes the objects of a vanished entry.
- A fence or an upgrade that only started a new epoch became `repair --admit`. A repair after bit rot has no admission.
- A push that meets a lost slice of its clone may send it again. It must then leave a server from which a new clone reads every value (`requireLossOrResend`, `requirePartialOrResend`, `requireErrorOrServed`).
- Many scripts that held one request now hold each in turn.

## Ported

| file | tests |
|---|---|
| `catch_up_lease_test.go` | `SyncsUseTheOtherServerDuringALongCatchUp`, `CatchUpDoesNotWaitForAHungLeaseServer` |
| `lost_upload_test.go` | `PushToAHealedPackIsSaved`, `ResumedPushDoesNotFlagAServerForACorruptUnreferencedPart`, `RepeatedPushIsNotUpToDateIfARepairAndARollbackOverlapItsCheck`, `NewCommitIsNotSavedIfAPartOfTheInterruptedPushIsLost`, `RepeatedPushDetectsZerosInTheLastSliceOfTheInterruptedPush`, `SyncChecksItsMergedOfferAfterAFence`, `SyncSucceedsAfterManyRefusedPushesAndAFence`, `RepeatedPushIsNotSavedIfAPartOfTheInterruptedPushIsLost`, `OnlyTheFirstSyncAfterAnInterruptedPushReadsItsUpload`, `PushIsNotUpToDateIfARepairAcceptsTheLossOfItsHeadMeanwhile`, `PushChecksThePacksThatItLinksTo` |
| `maintenance_step_test.go` | `LateReplacementOfADerivedFileChangesNoValue`, `LazyReadSurvivesTheDeletionOfItsIndexRun`, `LeaseOfAStalledStepExpires`, `StepThatYieldsDuringAnOutageDeletesItsLease`, `OneOfSeveralConcurrentStepsWritesTheIndex`, `LeaseOfAKilledClientExpires`, `MaintainIgnoresTheLease`, `SyncMakesAStepDueOnlyIfAServerLacksData`, `MissingCommitStaysListedDuringTheNextScrub`, `ListingThatOmitsAPackFileIsNoLoss` |
| `offers_test.go` | `LeadersMergeIsRestoredAfterALossOnEveryServer`, `WritersOfOneBranchNeedALinearNumberOfEntries`, `LeaderRestoresAMergeThatOnlyOneServerHad`, `LeaderMergesLateOffersAndStartsMaintenance`, `ConflictWithAnOfferThatIsAlsoAHeadEndsTheSync`, `SlowMergeHasFewLeaders`, `LeaderStopsOnceAnotherHasMergedItsCommit`, `OfferIsNotMergedUnderOtherRules` |
| `push_outcome_test.go` | `ConflictingSyncChangesNothing`, `LostReplyOnALinkThatStaysDownIsUnknown`, `UnknownFeatureAsksForAnUpgradeAndChangesNothing` |
| `record_damage_test.go` | `BitRotInBothCopiesStopsEveryWriter`, `HealingRestoresTheCommitOfALostEntry` |
| `repair_overlap_test.go` | `RepairAdmitsADirectoryThatAnotherRepairIsCreating`, `RepairAdmitsADiskThatWasEmptiedAfterItsListing` |
| `request_count_test.go` | `LazyFetchOfCombinedSyncsReadsFewHeaders`, `RoundTripCounts`, `RoundTripCountAfterAResetDuringAnAppend`, `ReadBackOfAPushDoesNotGrowWithItsParts` |
| `restore_during_push_test.go` | `PushIsNotSavedAfterARestoreRemovesAProvedSlice`, `PushIsNotSavedIfItsFailedAttemptHidesAShortPack`, `PushIsNotSavedAfterARestoreRemovesACommittedPart` |
| `rollback_test.go` | `LateDeleteRemovesNoSliceThatWasCommittedAfterARestore`, `RollbackWorksOnAFullDisk`, `HalfFinishedRollbackCausesNoWarningOfCorruption`, `PushesAloneRollBackIfFileTimesNeverAdvance`, `PushThatIsAbandonedAfterARepairIsRolledBack`, `LateTruncateAfterARestoreRemovesNoLaterPush`, `AbandonedPushIsRolledBackIfFileTimesNeverAdvance`, `SlowPushIsNotRolledBackIfFileTimesNeverAdvance`, `DeadClientsLockBlocksNobody`, `PushOfSeveralBranchesIsNotRolledBackWhileItMakesProgress` |
| `slice_append_test.go` | `KilledPushResumesFromItsPartsInNewPacks` |
| `slice_damage_test.go` | `RepairEndsIfATableIsCorruptedBehindTheScrub`, `RepairCopiesNoSliceWhoseTableAndRecordsAreBothDamaged`, `NoClientLinksToASliceThatRepairCouldNotReplace`, `RepairDoesNotReuseAPartWithACorruptCommit`, `HealingRestoresMissingDirectories` |
| `vanishing_entry_test.go` | `AuditReadsProvisionalRecordsAgainBeforeItReportsALoss`, `LazyCloneDetectsACorruptReplyForAProvisionalSlice`, `PowerLossOfTheOnlyReachableServerIsNoLossOfData`, `VerifyAcceptsAPowerLossThatShortensTheLastEntry`, `VerifyAcceptsAnEntryThatIsAppendedAgainAfterAPowerLoss`, `SearchForLostHeadsAcceptsAnEntryThatVanishes` |

These of them have a further change:

| test | change |
|---|---|
| `RollbackWorksOnAFullDisk` | **Weaker:** the failed push starts the step that removes a torn upload, but a whole abandoned one needs `remote gc`. That variant has a reserve of 4,000 bytes instead of 2,000 |
| `PushesAloneRollBackIfFileTimesNeverAdvance` | **Weaker:** it takes 16 pushes instead of one, since only a step lists the locks |
| `ResumedPushDoesNotFlagAServerForACorruptUnreferencedPart` | `verify` no longer has to report the parts that no move reaches |
| `RoundTripCounts` | It counts fsyncs instead of appends. The first push of a branch takes 4 round trips instead of 5, and 4 fsyncs with its barrier |
| `KilledPushResumesFromItsPartsInNewPacks` | The kill follows the start of 24 parts instead of three commits of lengths. The limit of 12 resumed parts is the same |
| `SlowPushIsNotRolledBackIfFileTimesNeverAdvance` | One append lands in 21 pieces, and maintenance may write no seal. The writer seals its own pack after its timeout |
| `LazyCloneDetectsACorruptReplyForAProvisionalSlice` | Each reply of a pull and a read is corrupt in turn |
| `ListingThatOmitsAPackFileIsNoLoss` | It has a pair, since only the comparison of two servers depends on listings |
| `DeadClientsLockBlocksNobody` | A lock has no rollback copy, so the malformed name is that of a further lock |
| `SyncsUseTheOtherServerDuringALongCatchUp`, `CatchUpDoesNotWaitForAHungLeaseServer` | The backlog has a value of 1.2 MB |

## Replaced

| old test | new test | remark |
|---|---|---|
| `BitRotInOneCopyOfAnEntryLosesNothing` | `BitRotInOneByteOfAnEntryLosesNothing` | It changes every 13th byte of the entry in turn |
| `SyncUploadsAgainARefusedPushWhoseEntryIsLost` | `SyncUploadsAgainARefusedPushWhoseSliceIsLost` | No entry commits a refused upload, so its slice is zeroed, on one server or both |
| `MaintenanceRestoresAMergeWhoseParentIsInAnotherClone` | `SyncsRestoreAMergeWhoseParentIsInAnotherClone` | **Weaker:** the authors' syncs restore the unsaved merge, and maintenance does not |
| `KilledLeaderDoesNotReuseItsPack` | `LateWriteOfAKilledLeaderDamagesNothing` | A pack whose appends were acknowledged may be reused. The leader is killed at each write, which lands before or after the next sync |
| `PackIsReusedOnlyAfterAPushThatEndedInTime` | `PackIsNotReusedAfterItsSeal` | A seal, and not a timeout, closes a pack. `LateTruncateAfterARestoreRemovesNoLaterPush` covers the killed push |
| `ReplicationMovesBothRefsOfAPushThatLandsDuringItsComparison`, `ReplicationMovesBothRefsOfAPushBeforeItsCursor` | `ReplicationCopiesAPushThatLandsDuringAStep` | The refs move separately, but the cursors may pass neither |
| `SlowPushThatMovesToANewerCheckpointReportsItsOutcome` | `SlowPushReportsItsOutcomeAfterOtherPushes` |  |
| `SlowPushDoesNotMoveToTheCheckpointOfARestoredDisk` | `SlowPushNoticesARestoreAfterTheRecordHasGrownAgain` |  |
| `SlowPushDoesNotMoveToTheCheckpointOfARestoredRecord` | `SlowPushOfANewBranchNoticesARestoredRecord` |  |
| `RepairedServerStaysInServiceWithoutItsCheckpoints` | `RepairedServerStaysInServiceWithoutItsDerivedFiles` |  |
| `HealingOfAStaleServerWithACorruptRecordAndNoCheckpointBuckets`, `HealingIgnoresACheckpointThatContradictsTheNewEpoch` | `HealingOfACorruptRecordNeedsNoDerivedFile` | The repair is killed at each write |
| `CheckpointThatOverlapsAFenceReportsNoCorruption` | `MaintenanceThatOverlapsARepairReportsNoCorruption` |  |
| `VerifyReportsAnEntryThatOnlyTheCheckpointHas` | `VerifyReportsAnEntryThatOnlyTheFeedsShow` |  |
| `EarlyCommitBeforeARepairDoesNotCountAsSaved` | `EntryBeforeARepairDoesNotCountAsSaved` | At each request to the second server |
| `SyncPullsAfterAnEarlyCommitOnAFailingServer` | `SyncPullsAfterAPushToAFailingServer` |  |
| `StallDoesNotBypassTheFirstCheckOfThePair` | `StallDoesNotBypassTheFirstReadOfTheSnapshots` |  |
| `StallAfterARefusalDoesNotSplitTheBranch` | `StallAfterADivergedHeadDoesNotSplitTheBranch` |  |
| `FailureAfterAnEarlyCommitSaysThatThePushMayBeSaved` | `FailureAfterAnEntrySaysThatThePushMayBeSaved` |  |
| `EarlyCommitAfterAPartialPushOfAnotherWriter` | `PushIsRefusedAfterAPartialPushOfAnotherWriter` | Stricter: the push no longer splits the branch |
| `PushWhoseAttemptsWereNeverAcceptedIsRefused` | `PushWhoseAttemptsWereNeverAcceptedIsRefused` | The unacknowledged append is the barrier |
| `PausedRepairMovesNoRefInAnotherEpoch` | `PausedRepairMovesNoRefOnAnotherDisk` |  |
| `LateFenceDoesNotReturnARestoredServerToService` | `LateSnapshotDoesNotReturnARestoredServerToService` | The snapshot is that of `remote gc`. The clone of the restored server may also fail as unreachable |
| `PushMakesAFenceDurableBeforeItAppendsInItsEpoch` | `PushSurvivesTheLossOfAnUnsyncedSnapshot` |  |
| `PushIsNotUpToDateIfItCannotReadTheEpochOfAMarker` | `PushIsNotUpToDateIfItCannotReadTheSnapshotOfARepair` |  |
| `RepeatedPushIsUpToDateIfAFenceOverlapsItsSizeCheck` | `RepeatedPushSucceedsIfARepairOverlapsIt` | At each request |
| `PushCompletesTheEpochOfAKilledRepair` | `PushIsSavedAfterARepairIsKilledAtAnyWrite` |  |
| `RepairRestoresObjectsThatNoTableLists`, `RepairDoesNotCopyAnotherPartFromTheRangesOfALostOne` | `RepairRestoresPartsWithForeignContent` | Six kinds of damage that keep each file's size |
| `HealingRestoresAPartWithoutAnEntryOrATable`, `HealingDoesNotTrustTheTableOfAnotherSlice` | `HealingRestoresPartsWithForeignContent` | The same six |
| `ReplicationCopiesNoIncompleteUpload`, `HealingDoesNotIdentifyAPartByTheTableOfAnother` | `ReplicationCopiesNoDamagedUpload` | The same six. |
| `RepairRestoresPartsWhoseEntriesAreLostBeforeTheBatch`, `HealingOfACorruptRecordEndsDespiteAPartWithoutATable` | `RepairOfACorruptRecordEndsDespiteAPartWithoutATable` | A part has no entry of its own |
| `PushDetectsAnotherAppendWithTheSuffixOfItsLastAppend` | `PushDetectsAnotherSliceInTheRangeOfItsLastOne` |  |
| `PartsAndTheirCopiesHaveDistinctHeaders` | `PartsHaveDistinctDigests` | A copy has the same address |
| `RepairActsOnALossThatOnlyALockShows` | `RepairByANewCloneRestoresAPushAfterALateLock` |  |
| `HealingDetectsARestoreByAnUnexpiredLock` | `HealingFollowsARestoreWithOneNewerDirectory` | Each of five directories is newer. The lost push is saved, since only such a push leaves a witness |
| `LateCommitOfLengthsDoesNotShortenAPack`, `LateRollbackCopyDoesNotDecideALength` | `LateWriteOfASavedPushDoesNotDecideARollback` | Each write is late in turn |
| `WriterAwaitsOneAppendForEachFile` | `WriterAwaitsOneAppendForEachDataFile` | Eight branches share a pack, as each part has its own |
| `VoidEntryReportsNoLossIfACopiedCloneHasCommittedItsRange`, `AppendIsNotProvedByASizeThatALatePieceRestores` | `AppendIsNotProvedByTheSizeOfItsFile` | A piece from a copied clone precedes or follows the append |
| `CheckOfASavedPushRequiresTheUploadThatItCommitted` | `CheckOfASavedPushRequiresItsOwnUpload` | A control of the auditor |
| `RestoreThatRemovesTheSealOfASentTruncateIsNoticed`, `SealIsReadAgainAfterItsNote` | `RestoreThatRemovesTheSealOfARollbackLosesNoPush` | Nothing notices that restore, and no saved push may depend on it |
| `SliceOfAVoidEntryIsNoSecondCopy` | `SliceWithoutAnEntryIsNoSecondCopy` |  |
| `AppendIsNotProvedByBytesThatAPowerLossZeroes`, `AppendIsNotProvedByAnEarlierAttemptThatLandsAfterIt` | `UnacknowledgedAppendDoesNotCount` | Four ways in which the append lands |
| `HeadThatAPowerLossTurnsIntoARefusalIsNoLoss` | `PowerLossBetweenTwoUnsyncedEntriesIsNoLoss` |  |
| `TakeoverLeaseExpiresAfterTheServerClockHasStopped` | `TakeoverWorksAfterTheServerClockHasStopped` |  |
| `TakeoverDoesNotWaitForAHungLeaseServer` | `TakeoverDoesNotWaitForAHungOfferServer` | At the offer, the heartbeat and the claim |
| `EarlyUploadInFormat2IsNotCommittedOnFormat1`, `MaintenanceReplacesAFormat1FileThatFollowsAFormat2Fence`, `RepairOfACorruptFormatFileKeepsAnUpgradeThatTheCloneHasNotSeen` | `MaintenanceReplacesAnOldOrCorruptFormatFile` |  |
| `UpgradeThatIsKilledAtAnyRequestCanBeRepeated`, `HalfUpgradedPairWorksAndMaintenanceFinishesIt` | `upgrade.UpgradeContinuesAfterAKillAtEachStep` | **Weaker:** between the fence and its end, clients wait for a repeated upgrade |
| `RepeatedUpgradeStartsNoEpoch` | `upgrade.RepeatedUpgradeWritesNoPackAgain` |  |
| `PushThatAnUpgradeOvertakesIsSaved` | `upgrade.PausedOldPushIsConvertedOrFails` | The old program may fail |
| `UpgradeChangesNothingWhileAServerIsUnreachable` | `upgrade.IncompleteOrMismatchedURLsAreRefused` |  |
| `RepairGivesAnOldOrEmptyDiskTheFormatOfItsPeer` | `upgrade.RepairGivesAnOldOrEmptyDiskTheFormatOfItsPeer` |  |

## Dropped

| old test | reason |
|---|---|
| `VerifyReportsAValidCheckpointWithAWrongHead` | No derived file has a head |
| `TruncateWaitsForTheOtherServerUnlessTheDiskIsFull` | The other server holds no note of a seal. `RollbackWorksOnAFullDisk` covers the full disk |
| `RefusedHeadWithoutItsClosureLosesTheBranch` | It is one seed of format 2, in which a replay accepts a refused entry. The schedules of corrupt records have that fault |

## Unchanged scripts

`make test PASSES=format-3` runs these with their original scripts: `SavedCommitStaysOnItsBranchAfterADivergingPushToARestoredServer`, `LateWritesFromBeforeARestoreDamageNothingAfterTheRepair`, `LateEndOfARepairDoesNotClearANewerMark`, `RepairReplacesADamagedSavedObject`, `DiskThatIsEmptiedDuringACommandIsReportedAsALoss`, `LeadersMergeSurvivesTheLossOfOneDisk`, `HeadOnTheSecondServerAloneHasACopyInTheLeadersClone`, `SavedPushSurvivesAnEarlyCommitOnARestoredServer`, `LazyCloneDownloadsAPushThatStartedDuringAnOutage`, `RaceOfTwoEarlyCommitsHasOneWinner`, `StoredTokenOfAnUnfetchedHeadIsNotExpected`, `RestoreOfTheFirstServerOverAnEarlyCommitIsNoticed`, `FaultBeforeEachRequestOfAnEarlyCommit`, `CommitOverBytesThatARestoreRemovedIsNotSaved`, `RestoreIsNoticedAfterTheRecordHasGrownAgain`, `UncommittedSliceBelowACommittedLengthIsNeverUsed`, `FetchedEntryThatVanishesIsNoLoss`, `LazyCloneKeepsNoHeadWhoseValuesCanBeRolledBack`, `PushAgainstAnEntryThatVanishesIsNoLoss`, `VerificationOfAnEntryThatVanishesFindsNoProblem`, `ListingOfAnEntryThatVanishesIsNoLoss`, `UpToDateIsNotReportedFromAnUnsyncedEntry`, `PushThatAnotherHasCarriedToTheSecondServerIsSaved`, `SplitPairIsHealedWithOneCommitEverywhere`, `LazyCloneRelaysWhatOneServerLacks`, `PushSlowerThanTheLockTimeoutEnds`, `AcknowledgedEntriesThatTearEachOtherAreSentAgain`, `ConcurrentRecoverersAreSafe`, `LateCommitEntryHasNoEffectAfterAnUnnoticedRestoreAndARepair`, `QuickVerificationOfADiskThatIsEmptiedHasADocumentedError`, `LazyClonesPushAfterLosingEachOthersPartialPushes`, `LazyCloneSurvivesTheLossOfAPushThatWasKilledAtAnyRequest`, `PushReportsASecondServerThatFailsAfterTheFirstCommit`, `InterruptedUploadLeavesNoCommitWithoutItsValues`, `ConflictInSecondRoundLeavesLocalBranch`, `NextTransferWarnsOfAFailedStep`, `SyncsAreCombinedWhileOneServerIsDown`, `ConflictingSyncsDoNotEndOneAtATime`, `PushDoesNotRelyOnItsSliceFromAnEarlierEpoch`, `CloneUsesTheOtherServerIfTheUnsavedHeadIsCorrupt`, `PushWhoseLostEntryWasVisibleIsNotRefused`, `UncertainRefusalBesideAnEmptyServerIsUnreachable`, `PushedCommitSurvivesAPowerLossOfItsClone`, `PushCompletesOnTheIntactServerIfTheRefusingOneIsEmptied`, `PartialPushThatARepairLeftOutIsNoError`, `ReadKeepsItsHeadsIfItCannotFlagTheOtherServer`, `PushIsNotSavedIfACopiedCloneReplacesItsLostSlice`, `RepairAcceptsAFormatFileThatWasRestoredAfterItsRead`, `WriteThatLandsAfterItsLockWasRemovedDamagesNothing`, `TwoAppendersOfOnePackRecordTheirOwnOffsets`, `WriteThatIsAppliedTwiceDamagesNothing`, `LostReplyIsNotTakenForAConflict`, `PushAfterAnAbortedOneSendsWhatTheRemoteLacks`, `RewoundRemoteIsNotTrusted`, `ZeroedReplyIsReadAgain`, `ZeroedRecordIsReadAgainAfterAnOutdatedCatalog`, `PushWithoutMemoryOfTheServerConfirmsItsBase`, `PowerLossDuringUpkeepLosesNothing`, `CloneThatWasKilledAtAnyWriteSurvivesALaterPowerLoss`, `CommitGraphNeverOutlivesAnUnsyncedCommit`, `HealingFollowsADiskThatIsEmptiedDuringItsAdmission`, `SerialResetFailsADelayedRequestThatStillLands`, `StatusOfAnEntryThatVanishesIsNoLoss`, `HealthyServerGetsTheCommitWhileTheOtherHangs`, `KilledHolderOfTheCatchUpLeaseCostsOnlyTime`, `SyncWithResolutionsDoesNotStarve`, `PausedSyncDoesNotGiveUpOnAFinishedCatchUp`, `PausedHolderOfTheCatchUpLeaseCostsOnlyTime`, `SyncUsesAServerThatHasReturnedSinceItsFetch`, `SyncsWithEqualRulesAreCombinedUnderThem`, `ConflictOfOneSyncBlocksNoOther`, `DeadOrPausedLeaderCostsOnlyTime`, `OnlyPermittedCommitsAreMerged`, `SustainedContentionStarvesNoSync`, `AlternatingOutagesDoNotSplitATag`, `FailureOfTheFirstServerAtAnyRequestDoesNotSplitATag`, `ListingRestartsIfAHeadVanishesDuringTheAncestryCheck`, `RolledBackPushReportsNoLossIfAnotherClientHasMadeOneOfItsUpdates`.

These failed at first, and the notes on reads and on membership have their fixes: `FetchPushesBackAHeadThatAPowerLossHasRemoved`, `SyncOutsideTheQueueDoesNotStarve`, `ReadsUseTheOtherServerIfAnUnsavedAncestorIsMissing`, `StatusReportsAPairWhoseHeadsCannotBeCompared`, `SyncEndsIfTheRefusingHeadCannotBeFetched`, `FetchedTagSurvivesAPowerLoss`, `ZeroedPackIsReportedWithFileAndObject`, `ImmediateRestoreOfAPushsOwnPackIsNoticed`, `OneSyncCopiesTheCommitsOfAnOutage`, `LazySyncDownloadsNothingForAServerThatFailedItsPull`, `SyncCompletesOnTheIntactServerIfTheOtherIsEmptied`.

New: `CollectionDuringAPushFlagsNoServer`, `PushAfterAFetchOfItsProvisionalHeadIsDurable`, `FailedSyncOfAnyAppendLosesNoSavedPush`, `MaintenanceEndsAfterALostReplyToAnyWrite`, `SyncsEndAfterALostReplyToAnyItemOfTheOffers`, `BitRotInOneByteOfAnEntryLosesNothing`, `BitRotInBothFramesOfAnEntryStopsEveryWriter`, `LateTruncateAfterAnAnnouncedRestoreLosesNoSavedPush`, `RepeatedPushIsNotSavedWithoutAnyPartOfTheInterruptedOne`, `VerifyAcceptsAPowerLossThatRemovesAProvisionalEntry`, `LateWriteOfMaintenanceChangesNoValue`, `RepeatedPushConfirmsNoDescendantThatOneServerLacks`, `ListingAcceptsADirectoryThatAPowerLossRemoves`, `RepairAcceptsAPackThatVanishesAfterItsListing`, and `SyncThatReportsAConflictHasCancelledItsOffer` with its mutation.

## Bugs found

Each test failed before its fix.

| bug | test | fix |
|---|---|---|
| **Promises 1 and 2.** After `--accept-loss`, a push linked to the replaced slice, and was saved without its commit | `PushIsNotUpToDateIfARepairAcceptsTheLossOfItsHeadMeanwhile` | A walk ignores such a slice, so a push never links to one |
| **Promise 1.** A repeated push was up to date without a lost object that its clone had | `RepeatedPushIsNotUpToDateIfARepairAndARollbackOverlapItsCheck` | It omits an incomplete commit only if the clone lacks the object too |
| **Promise 4.** After a kill and an unannounced restore, the next push appended where a late truncate cut | `LateTruncateAfterARestoreRemovesNoLaterPush` | The clone stores the planned append before it sends it. That is one unsynced local write, which a power loss of the clone can still undo |
| **Promise 2.** A push that sent a discarded upload again linked to its expired base, which `remote gc` then deleted | One transient seed, and no directed test yet | It keeps only the bases that a move names |
| A leader's clone had no copy of its merge, so no repair could restore that | `LeadersMergeIsRestoredAfterALossOnEveryServer`, `LeaderRestoresAMergeThatOnlyOneServerHad` | It stores the objects that it creates, and the commit |
| A paused sync accepted a receipt from before a repair. Its early upload then replaced the lost one without a move | `SyncChecksItsMergedOfferAfterAFence` | After a lock timeout it reads the snapshot. An expired upload rules out the early one |
| `remote gc` during `verify` or `remote status` passed for a loss, and flagged the intact server | `SearchForLostHeadsAcceptsAnEntryThatVanishes` | Both read the snapshot before they report |
| A repair failed if an unsaved pack vanished after its listing | `RepairAcceptsAPackThatVanishesAfterItsListing`, from a seed | It skips the pack |
| Maintenance never healed a server whose backup had omitted the empty `heads/` | `HealingRestoresMissingDirectories` | A catch-up that misses a directory restores the layout |
| The start of a scrub hid the lost slices from `remote status` | `MissingCommitStaysListedDuringTheNextScrub` | The last count stays until the pass ends |
| Nothing was rolled back if file times did not advance | `AbandonedPushIsRolledBackIfFileTimesNeverAdvance` | A sweep compares sizes across a lock timeout |
| A full server never got a step, and a step used the reserve for the index | `RollbackWorksOnAFullDisk` | A full disk makes a step due, which omits the index |
| A stalled step kept its lease for ever, and a short outage left a lease behind | `LeaseOfAStalledStepExpires`, `StepThatYieldsDuringAnOutageDeletesItsLease` | Renewals end after 10 minutes, and the deletion gets 10 s |
| A slow leader held up the others for 11.5 s | `LeaderStopsOnceAnotherHasMergedItsCommit` | The second sync takes over after 4 delays instead of 20 |
| A leader merged no late offers, and a merge of 25 offers made no step due | `LeaderMergesLateOffersAndStartsMaintenance` | It merges again once if the offers have doubled. 16 offers make a step due |
| An idle sync took 3 round trips instead of 2, and a reset cost one more than on format 2 | `RoundTripCounts`, `RoundTripCountAfterAResetDuringAnAppend` | The witness is read at its stored offset, which helps only if at most one push has followed. A retry begins with a barrier, and a rollback reads its marker with the size |

Wrong guesses:

- I expected an unacknowledged entry that a rival has voided to be refused. It may have been accepted, read and lost, so its status is unknown. The original's rival preceded the push.
- I used `repair --admit` as a harmless source of snapshots. If it is killed, or its snapshot is lost, a member stays out of service until the command is repeated.
- The first read of three witnesses exceeded the bytes of a small push by 6, and a step, which stores no offset, sent two more requests. It now reads two, and only in a session that stores its state.
- The first test of the cancellation passed with its mutation, since the leader's receipt also rejects the offer. The test now loses that receipt.

Not measured: by calculation, `remote gc` on a full disk needs 400 bytes of fences for each ref, so the reserve of 256 KiB ends at about 650 refs.

## Mutations

The second seed caught a delta without its base, and a local ref without its trees. A stale member that keeps its diverged head took 343 loss seeds and 117 s, so a search of 1,000 could miss it.
A directed test therefore catches that mutation, as one does the sync that cancels no offer.
