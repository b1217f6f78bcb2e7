# Ported tests: corruption, verification and accepted losses

Names omit the prefix `Test`. Every new test is in `internal/heal/losstest`, unless its row names another package. Of 147 tests, 89 are ported, 42 changed or replaced, and 16 dropped.
[format-3-salvage.md](../format-3-salvage.md) lists the faults that the port has found.

All now run on local directories instead of HTTP. `corruptObject` fails if it finds no record. A corrupt header or table is also removed from the pack's index file.
`expectRepair` admits a disk that the test has replaced.

## Ported with the same fault, limits and assertions

| old package | tests |
|---|---|
| `repair` | `AcceptedLossLeavesEveryIntactCommitReachable`, `AcceptedLossKeepsLaterCommitsOnAReplacedServer`, `AcceptedLossOfAnOverwrittenValueMovesNoRef`, `AcceptedLossNeedsBothServers`, `AcceptedLossOfAnAncestorsCommitObjectPermitsNewClones`, `AcceptedLossOfAHeadKeepsItsParentInTheSamePush`, `AcceptedLossOfAMergeKeepsBothSides`, `AcceptedLossOfAHeadsValueKeepsItsOtherValues`, `AcceptedLossOfAnUnsavedValueKeepsIntactValuesAndFullClones`, `AcceptedLossOfATreeNodeKeepsTheKeysOfTheOtherNodes`, `BranchLeavesAnIncompleteHeadFromWhichAnotherBranchDescends`, `FullCloneAfterTheAcceptedLossOfAnAncestor` |
| `repair` | `RepairReportsAHeadThatNamesNoCommit`, `RepairRestoresAnObjectAfterItsLossWasAccepted`, `ServerStaysOutOfServiceWithoutTheIntactServersHeads`, `DivergedServersInServiceEachKeepBothHeads`, `UnreadableAncestorCreatesNoRecoveredBranch`, `RepairInAnOutdatedCloneSendsNoRequestForEachCommit`, `AcceptLossTakesACorruptLocalRecordForNoCopy`, `ScrubListsACommitWhoseSubstituteIsCorruptToo`, `SyncDoesNotPushBackAnEarlierDiscardedHead`, `RepairDoesNotRestoreAnEarlierDiscardedHead`, `DiscardedHeadIsRestoredOnlyWithItsClosure`, `RevertedPushStaysRevertedAfterItsReaderSyncs` |
| `repair` | `PushRestoresALostValueThatIsWrittenAgain`, `RepairRestoresOneOfTheLostValuesOfACommit`, `PushOfALazyCloneRestoresALostTreeNode`, `PushReplacesAnInheritedLostTreeNode`, `LazyCloneWithALostChunkListReplacesItsValue`, `LostDeltaBaseBehindALostTreeNodeIsNoNewLoss`, `AcceptLossInACloneThatAloneHasTheLostNodeOfAParent`, `LazyImportRestoresALostValue`, `PushRestoresALostValueWhoseChunkListItsCloneAlreadyHad`, `SecondLazyCloneRestoresItsCommitOnALostLeaf`, `SyncAfterARestoreAndTheAcceptedLossOfAnotherBranchsAncestor`, `AcceptLossKeepsSavedCommitsAfterTheRepairOfARestoredPair` |
| `repair` | `RefsThatNoServerHasGetACommitWithoutKeys`, `BackupHasTheAcceptedLosses`, `KnownIssueKeyInALostTreeNodeCannotBeWritten`, `KnownIssueCommitThatWasPushedAfterALossIsNotMergedAcrossItsGap`, `OlderCloneMergesAcrossAGapWithKnownParents`, `MergeIsRefusedIfAGapMayHideItsBase`, `UnpublishedCommitIsMergedAcrossAGapWithUnknownParents`, `FetchClosesAGapThatARepairHasRestored`, `PushOfADiscardedHeadNeedsItsLostValue`, `LostValueCanBeOverwritten`, `LogUntilCrossesTheLostParentOfAMerge`, `NewBranchIsPushedAfterTheAcceptedLossOfAnotherBranchsAncestor` |
| `repair` | `NewBranchIsPushedAfterTheAcceptedLossOfAPack`, `ClonesWorkAfterAnAcceptedLoss`, `PushSendsTheLostCommitThatItsCloneHasSeenAsTheHead`, `PushOnTopOfALostTreeNodeSendsItsCommit`, `SyncCrossesAGapAfterARefusedPush`, `StatusIsSavedAfterTheAcceptedLossOfAnotherBranchsAncestor`, `RoutineScrubReportsNoMissingCommitThatNoRefNeeds`, `StatusOfAnUnsavedHistoryCrossesAGap`, `SyncOfAnIntactBranchAfterTheAcceptedLossOfAnotherBranchsAncestor`, `LostCommitInTheHistoryOfARefDoesNotHideItsLostHead`, `SyncPushesBackALostHeadAfterTheAcceptedLossOfAnotherBranchsAncestor`, `SyncAfterAnAcceptedLossAndTheReplacementOfBothServers` |
| `repair` | `RollbacksKeepThePushesWhoseEntriesAreLost`, `RepeatedRepairInALazyCloneRestoresItsCommitAfterTheParent`, `KnownIssueCorruptListOfAcceptedLossesFailsAMerge`, `AcceptedLossKeepsTheIntactParentOfAMergeThatIsLostWithItsHeader`, `AcceptedLossKeepsAnIntactParentInAnotherPack`, `AcceptedLossKeepsAnIntactParentWhoseOwnParentIsCorrupt`, `FetchPushesBackAHeadWhoseRecoveredBranchWasDiscardedToo`, `ReflogListsEachMoveOnceAfterAnAcceptedLoss`, `AcceptedLossOfAPartialPushKeepsNoIncompleteRefusedCommit`, `ReflogDoesNotMatchAnAcceptedLossWithAPartialPush`, `RepairRestoresALostFastForwardToACommitOfAnotherBranch` |
| `repair` | `AcceptedLossRebuildsCommitsThatInheritALostRootNode`, `AcceptedLossSelectsNoHeadThatInheritsALostRootNode`, `FetchKeepsSeveralDiscardedHeadsThatChangeALostTreeNode`, `OneRepairRestoresAChainOfIncompleteCommits`, `AcceptedLossOfManyPushesKeepsTheIntactOnes`, `QuickRepairReportsAMissingCommitThatTheScrubCouldNotList`, `LostCommitOfTheOtherParentHidesNoDiscardedHead`, `MaintenanceRestoresAMissingFormatFile`, `SyncAfterALostEntryIsSalvaged`, `CloneReportsTheLossThatItsScrubHasFound`, `FindingEndsAfterARestoreToAnEarlierEpochAndARepair`, `FindingOutlastsAQuickRepairWithoutAScrubCursor` |
| `repair` | `FetchWarnsOfATagThatTheNewURLLacks`, `UnreadableSectorOfTheLengthRecordIsHealed`, `AcceptedLossOfAnUnsavedAncestorKeepsClosuresComplete`, `AcceptedLossOfAnUnsavedAncestorWithACorruptTable` |
| `verify` | `VerifyReportsACorruptObjectOfARefusedPushUntilARepair`, `RemoteIsVerifiedInACloneWhoseCommitsAreCorrupt` |

`AcceptedLossLeavesEveryIntactCommitReachable` also runs `remote gc` for odd seeds. The three `KnownIssue` tests still fail as expected.

## Changed or replaced

| old test | new test | difference |
|---|---|---|
| `repair` `ServerStaysOutOfServiceIfTheOtherCannotReadAMissingCommit` | `StatusFailsIfTheOtherServerCannotReadAMissingCommit` | No server has a better copy, so it stays in service. `remote status` fails by its count of missing commits. |
| `repair` `MaintenanceRestoresWhatABadSectorHeld` | the same name | `verify` must fail only for the data file. An index file repeats parts of that. |
| `repair` `FailingScrubDoesNotPreventReplication` | the same name | The rejected read is a warning, and not the error of the step. |
| `repair` `HealingRestoresASliceWhoseRangesHoldAnotherPush` | the same name | The pack loses its end, and the next push lands there. A corrupt `format` takes no server out of service, so an overwrite at the same length is bit rot. |
| `repair` `RepairMovesARefFromAnUncommittedSlice` | the same name | The ref may get any existing slice. New: a push and `verify` then succeed. |
| `repair` `ScrubStartsNoEpochWithoutTheOtherServer` | the same name | It compares the file `state`. |
| `repair` `DeltaWhoseBaseNoParentHasFailsTheClosureCheck` | the same name | The fixture encodes the delta itself. |
| `repair` `RemovedEntriesStayRemovedIfTheirReadersAreReplaced` | the same name | The records and feeds return to a backup, and the packs stay. |
| `repair` `PushOnALostTreeNodeThatHidesALostValueIsRefused` | the same name | The table is lost too. With it the value is listed, and the push restores the node: `PushOnALostTreeNodeThatHidesAListedValueRestoresTheNode`. |
| `repair` `RestoringOneDiscardedCommitMakesNoOtherOneNeeded` | the same name | There is no loss marker. A fetch restores the head, and the status must then be healthy. |
| `repair` `ShortMarkerDoesNotHideTheLossOfACompletedPack` | the same name | After the acceptance no head needs the pack, so the server must then be healthy. |
| `repair` `KnownIssueDiscardedCommitOfAnInterruptedPushFailsLaterPushes` | `DiscardedCommitOfAnInterruptedPushFailsNoLaterPush` | ZS2 is fixed. |
| `repair` `KnownIssueAcceptLossFailsForItsOwnHeadBehindAGap` | `AcceptLossSucceedsForItsOwnHeadBehindAGap` | GP16 is gone. |
| `repair` `KnownIssueAcceptLossRereadsALostObjectForEachCommit` | `AcceptLossReadsALostObjectOnceForAllCommits` | GP15 is gone. It counts the reads of data files, with the same limit. |
| `repair` `KnownIssueFindingOutlastsARepairWhoseScrubCursorIsDeleted` | `FindingEndsAfterARepairWhoseScrubCursorIsDeleted` | YP2 is gone. |
| `repair` `KnownIssueLatencyLowersTheRateOfTheScrub` | `LatencyDoesNotLowerTheRateOfTheScrub` | KB33 is gone. A pass runs once a week, so the same rate applies to one pass, less the time of an idle step. |
| `repair` `RepairRequiresALostHeadThatIsStoredWhileItRuns` | the same name | The restore is unannounced, and a fetch flags the servers. |
| `repair` `LostHeadsThatArriveAfterTheReturnToServiceDoNotBlockHealing` | the same name | Likewise. |
| `repair` `RepairsRestoreTheCommitsThatLazyClonesMadeAlternately` | the same name | Stricter: the second repair must succeed, instead of the third. |
| `repair` `RepairsRestoreAMergeThatItsLeaderHasNotFetched` | the same name | Stricter: the leader's repair must succeed. |
| `repair` `CommitBeforeTheMergeOfALostLeaderIsRestored` | the same name | The commit must be readable in the history of `main`, instead of at the head of some branch. The repair and the sync must succeed. |
| `repair` `EveryCloneKeepsAServerOutOfServiceForAHeadThatOneCloneKnows` | the same name | Without the check of a cursor that only earlier releases read. |
| `repair` `PushRewritesNoLostTreeNodeThatHidesALostValue` | the same name | Without the stored list of corrupt objects: format 3 stores only slices. |
| `repair` `ArchiveCloneRebuildsEmptiedServersRepeatedly` | the same name | Without the epoch numbers, as epochs are random IDs. |
| `repair` `RepairKeepsAnUploadThatBeginsDuringALongScrub` | the same name | The upload has a lock, and must keep its bytes. No time of `lengths` is changed. |
| `repair` `SecondRepairDoesNotReplaceASavedHeadByAnOlderPartialPush` | the same name | A zeroed earlier entry is no loss, so the servers have diverged, and a sync saves the expected head. |
| `repair` `FindingOutlastsCommandsThatRepairNothing` | the same name | Another clone's sync replaces the upgrade from format 1. |
| `repair` `UnreadableFileCountsAsCorrupt` | the same name | With the derived files of format 3. |
| `repair` `BadSectorAnywhereInTheLengthRecordGivesNoOldHeadAndIsHealed` | the same name | One server must give an error or the saved head, even with `--allow-partial`. A reader needs only the end of a record. |
| `verify` `VerifyNamesADamagedObjectAndRepairReplacesOnlyItsSlice` | the same name | Without the epoch, which a plain repair no longer changes. |
| `verify` `VerifyNeedsNoWriteAccessAndToleratesDerivedDamage` | the same name | The status counts the uncommitted bytes of open packs only. |
| `verify` `VerifyAcceptsASealWhoseFirstCopyIsCorrupt` | `VerifyAcceptsAnEntryWhoseFirstFrameIsCorrupt` | A seal is no entry. |
| `repair` `AcceptedLossDoesNotIncludeALaterLossInTheSameCommit` | the same name | Through the public API. |
| `repair` `GapOfAnIncompleteCommitMayNameAnyAcceptedNode` | the same name, in `loss` | It calls `Set.MayLack`. |
| `closure` `ReusePathExcusesOnlyTheObjectsThatItLeadsTo` | `NoReusePathExcusesAnObjectThatNoAncestorHas` | The closure check reads no reuse path, so the test runs `verify` on a forged upload. |
| `closure` `NoReusePathExcusesAnObjectThatNoAncestorHas` | the same name | Likewise. |
| `repair` `RefusedPushDoesNotGetTheBranchIfItsRivalsEntryIsLost` | the same name | The refused entry has the winner's base. |
| `repair` `RefusedPushDoesNotGetTheBranchIfTheLastSavedHeadIsIncomplete` | the same name | The refused entry has the winner's base. |
| `repair` `RefusedPushThatWasMergedGetsNoRecoveredBranch` | the same name | The refused entry has the winner's base. |
| `repair` `RefusedPushDoesNotGetTheBranchIfTheWinnerIsIncomplete` | the same name | The refused entry has the winner's base. |
| `repair` `RefusedPushDoesNotGetTheBranchAfterAnEarlierRepair` | the same name | The refused entry has the winner's base. |
| `repair` `EpochOfARehearsedRestoreDoesNotOutrankTheIntactServer` | the same name | The rehearsal is an admission, and the restore renames the directory, as format 3 requires. Without the new name, the status calls that server healthy. |

## Dropped

| reason | tests of `repair` |
|---|---|
| The lenient replay is deleted: no lost entry makes a void one accepted, and offers are not in a record. The tests of `lost_entries_test.go` check the result. XS3 is gone with it. | `RetractedOfferIsNotSalvaged`, `MergeableEntriesAfterAGap`, `RefusedPushDoesNotReplaceASalvagedHead`, `LateRefusedPushDoesNotHideSavedOnes`, `SalvageKeepsTheLastSavedHead`, `SalvageDoesNotReturnAHeadThatARepairHasReplaced`, `CancelledHeadIsSalvagedOnlyIfItMayHaveBeenMerged`, `CancellationWithExplicitRulesIsNotSalvagedAsATag`, `KnownIssueCancellationWithoutItsOfferIsSalvaged`, `RepairKeepsAHeadThatAnEarlierRepairHasPublished` |
| An entry moves one ref, and its outcome depends on no seal. | `RefusedPushWithATagDoesNotGetTheBranch`, `ReplayDoesNotCombineTwoDisksOfItsSource` |
| There are no checkpoints. | `ForgedCheckpointIsReportedAndCausesNoTruncation` |
| No earlier release truncates a pack of format 3. | `RepairUndoesTheRollbackOfARetainedPack` |
| Unit tests of deleted code: the commit inventory and the scrub cursor had abbreviated hashes. | `LabelDoesNotReplaceTheFullHashOfACommit`, `MissingCommitKeepsItsWholeHash` |
