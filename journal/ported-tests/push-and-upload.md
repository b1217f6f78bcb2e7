# Ported tests: push, upload, the servers of a remote, and the length record

The old packages are `push`, `remote`, `remote/upload` and `lengthlog`. A new test has the old name unless another is given. Bold text marks an assertion that has changed its meaning.
`tracking` `TestLostPartialPushReturnsWithItsTag` runs on format 3, without the assertions that both refs have one entry, and that a stale first server withholds the branch.
`repair` `TestPushOnALostTreeNodeThatHidesALostValueIsRefused` is in `transfer/push`, where the table that names the hidden value is lost too.

| old test | result | new test |
|---|---|---|
| `push` `TestSyncMergesBranchesThatHaveDivergedTogether` | ported | `transfer/push`. The long outage has 60 more partial pushes instead of empty entries |
| `push` `TestSyncOfADivergedGroupCommitsOnTheServerThatHasReceivedItsPart` | replaced | `transfer/push` `TestSyncOfADivergedBranchDoesNotWaitForTheBacklogOfAnother`. The sync is saved instead of partial, since the other branch no longer has to come with it |
| `push` `TestLabsThatPushOneGroupThroughRandomOutagesConverge` | ported | `transfer/push` |
| `push` `TestFsyncCountOfAPushOverOpenSSH` | replaced | `transfer/push` `TestPushTakesThreeFsyncsOfEachOpenSSHServer`. 3 and 3 instead of 5 and 4 |
| `push` `TestCommitIsSavedAfterAPushThatHealingHasMadeUnnecessary` | ported | `transfer/push` |
| `push` `TestPartialPushRestoresTheCorruptUploadOfAnInterruptedOne` | ported | `transfer/push` |
| `push` `TestKnownIssueHungWritesDelayAPushBehindAMissedGroup` | ported | `transfer/push` `TestHungWritesDoNotDelayAPushBehindAMissedOne`. UP5 is gone |
| `push` `TestPushWaitsForItsOnlyUsableServer` | ported | `transfer/push` |
| `push` `TestLongEntryThatIsAlwaysTornIsRefusedWithTheWayOut` | replaced | `transfer/push` `TestPushOfManyTagsIsSavedBesideAnotherWriter`. No entry exceeds one write, so the 600 tags are saved |
| `push` `TestPushRunsNoReplicationUnlessItWouldSplitAnEarlierOne` | replaced | `transfer/push` `TestPushCopiesNoMissedMoveOfAnotherBranch` |
| `push` `TestPushOfAnOwnBranchAfterAnOutageDoesNotSearchTheLengthRecord` | replaced | `transfer/push` `TestPushCopiesNoMissedMoveOfAnotherBranch`. And `TestSmallPushCostsTheSameBesideOtherLabs` |
| `push` `TestPushContinuesAReplicationThatMakesProgress` | ported | `transfer/push`. The backlog is on the pushed branch, and no lease is held |
| `push` `TestPushBoundsItsWaitForTheReplicationOfALargeValue` | replaced | `transfer/push` `TestReplicationDoesNotDelayTheCommitOnTheHealthyServer`. A value on another branch costs at most 10 s instead of 90 s, and the push is saved |
| `push` `TestReplicationDoesNotDelayTheCommitOnTheHealthyServer` | ported | `transfer/push`. Also with the value on the pushed branch |
| `push` `TestWaitForReplicationKeepsUsingAFullServerThatIsAhead` | ported | `transfer/push`. The repetition is saved, as the full server needs no write; a new commit is partial |
| `push` `TestGroupCheckLeavesTheOtherServerItsRetryTimeout` | replaced | `transfer/push` `TestPushWaitsForAServerThatReturnsDuringTheOutageOfTheOther`. The other server is down, instead of blocked by a group |
| `push` `TestLossOfAPushThatReachedTheFirstServerLastIsNoticed` | ported | `transfer/push` |
| `push` `TestPushReportsItsTotalEarly` | ported | `transfer/push` |
| `push` `TestPushesOfEverySizeSurviveFaults` | ported | `transfer/push` |
| `push` `TestSuccessivePushesShareOnePackAndLeaveNoLock` | replaced | `transfer/push` `TestSuccessivePushesShareOnePackAndOneLock`. An open pack keeps its lock |
| `push` `TestRefusedPushIsNotUploadedAgain` | ported | `transfer/push` |
| `push` `TestPushDuringAlternatingOutagesContinuesIfItSplitsNoPush` | ported | `transfer/push` `TestPushDuringAlternatingOutagesContinues`. For any set of branches |
| `push` `TestPushOfAHeadThatARepairDroppedIsRefused` | ported | `transfer/push` |
| `push` `TestPushAfterACorruptReadIsPartialWithoutSpaceForThatObject` | ported | `transfer/push`. Replaces fail too |
| `push` `TestRefusedPushSurvivesAFailedReadBack` | ported | `transfer/push`. Every read of the record fails, since a refused push sends no entry |
| `push` `TestPushWritesNothingToAnotherRepositoryAtItsURL` | ported | `transfer/push` |
| `push` `TestSavedGroupBlocksNoPushAfterAlternatingOutages` | ported | `transfer/push` `TestPushOfAnotherCloneContinuesAfterAlternatingOutages` |
| `push` `TestPushOfAWholeGroupIsAcceptedAfterAPushOfOneBranch` | ported | `transfer/push` `TestPushDuringAlternatingOutagesContinues` |
| `push` `TestSecondServerAloneAcceptsNoNewTag` | ported | `transfer/push` |
| `push` `TestPushReplacesADeadSFTPConnection` | ported | `transfer/push` |
| `push` `TestOutageDuringTheStorageProbe` | ported | `transfer/push` |
| `push` `TestFailedSyncOfAPackFailsOnlyThatPush` | replaced | `transfer/push` `TestFailedSyncOfAPackCostsOnlyASideFile`. The push is saved, and survives the eviction of the pack |
| `push` `TestFailedSyncOfTheLengthRecordTakesTheServerOutOfService` | ported | `transfer/push` |
| `push` `TestLossOfAPushThatWasSavedByItsRepetitionIsNoticedOnASingleServer` | ported | `transfer/push` |
| `push` `TestPushWritesAgainWhatAReadFoundCorrupt` | ported | `transfer/push` |
| `push` `TestWriteBackUsesAPackOfItsOwn` | replaced | `transfer/push` `TestWriteBackLeavesThePackOfThePushesOpen`. A write-back is a side file |
| `push` `TestWriteBackIsRepeatedAfterAFence` | ported | `transfer/push` |
| `remote` `FuzzDecodeWitness` | replaced | `commitlog` `FuzzNotesAndWitnesses` |
| `remote` `TestPushOfARivalSurvivesAFailedSyncWithALostReply` | ported | `replica/faulttest`. The fault hits the entry, not the barrier |
| `remote` `TestFailedSyncOfAnyAppendLosesNothingIfAnotherEntryPrecedesItsRepetition` | ported | `replica/faulttest` |
| `remote` `TestKnownIssueFailedSyncOfAKilledWriterBreaksALaterPush` | ported | `replica/faulttest` `TestFailedSyncOfAKilledWriterBreaksNoLaterPush`. KB14 is gone |
| `remote` `TestRepairSucceedsAfterAnEntryWithTheHighestEncodableEpoch` | replaced | `replica/faulttest` `TestRepairSucceedsAfterASnapshotWithTheHighestEncodableCounter` |
| `remote` `TestBitRotInTheFormatFileIsCorruptionEvenIfItRaisesTheVersion` | replaced | `replica/faulttest`. Through a session of format 3, which may also return the right head |
| `remote` `TestNewerFormatIsRejectedAndIsNoCorruption` | replaced | `replica` `TestUnknownFeatureAndOtherRemotesAreRejected` |
| `remote` `TestPushAndRepairWriteTheRecordsOfTheRemotesFormat` | ported | `replica/faulttest` `TestPushRepairAndWriteBackWriteTheColumnarRecord` |
| `remote` `TestWriteBackWritesTheRecordsOfTheRemotesFormat` | ported | `replica/faulttest` `TestPushRepairAndWriteBackWriteTheColumnarRecord` |
| `remote` `TestRecordOfAFeatureThatIsAddedDuringAReadIsNoCorruption` | ported | `replica/faulttest` |
| `remote` `TestRecordOfAFeatureThatIsAddedDuringALazyReadIsNoCorruption` | ported | `replica/faulttest` `TestRecordOfAFeatureThatIsAddedDuringAReadIsNoCorruption` |
| `remote` `TestInitRefusesAnUnknownFormat` | ported | `transfer/push` |
| `remote` `TestHeaderWithTooLongReusePathsIsCorrupt` | ported | `slice` |
| `remote` `FuzzDecodeHeader` | replaced | `slice` `FuzzDecode` |
| `remote` `TestLongTailIsReadOnce` | replaced | `replica` `TestMovesAreFoundInALongRecord` |
| `remote` `TestPairActivityCheckReadsOnlyTheLatestEntries` | ported | `replica` `TestOnlyNewPushesToBothServersCountAsPairActivity` |
| `remote` `TestNewClientNoticesTheLossOfTheLastEntry` | ported | `replica/faulttest` |
| `remote` `TestPushIsNotSavedOnTopOfItsOwnTruncatedPack` | ported | `replica/faulttest` |
| `remote` `TestRepairWithoutObjectsRestoresThePushesBehindAFailedSync` | replaced | `replica/faulttest` `TestFailedSyncOfAKilledWriterBreaksNoLaterPush`. Nothing is lost before the repair either |
| `remote` `TestOnlyNewPushesToBothServersCountAsPairActivity` | ported | `replica` |
| `remote` `TestUndecodableDataIsCorruptOnlyWithoutAnUnknownFeature` | replaced | `replica/faulttest` `TestRecordOfAFeatureThatIsAddedDuringAReadIsNoCorruption`. And `TestUnknownFeatureAndOtherRemotesAreRejected` |
| `remote` `TestShortPackGivesItsServerTheStaleFlag` | ported | `replica/faulttest`. A missing data file instead of the derived index file; the status runs in a clone; the case of `maintain` is `TestMaintenanceWithoutTheOtherServerRestoresAShortPackFromItsClone` |
| `remote` `TestRepairedShortPackIsALossOnlyIfItShrinksAgain` | ported | `replica/faulttest` |
| `remote` `TestStatusCountsExactlyTheMissingBytes` | ported | `replica/faulttest`. It cuts only data files, has a second push, and **accepts a lower count if the header of a push is cut** (FP1) |
| `remote` `TestOnlyRepairReturnsAServerToServiceAfterAFailedSync` | ported | `replica/faulttest`. For each synced append to a record, a feed or `state` |
| `remote` `TestSyncFailureMarkerAloneTakesAServerOutOfService` | replaced | `replica` `TestFailedFsyncTakesTheServerOutOfService`. A stale reason replaces the marker |
| `remote` `TestFailedSyncOutlastsARestartOfTheFileServer` | ported | `replica/faulttest` |
| `remote` `TestFailedSyncWithALostReplyLosesNothing` | ported | `replica/faulttest` |
| `remote` `TestFailedSyncWithALostReplyBeforeAnotherEntry` | ported | `replica/faulttest` `TestFailedSyncOfAnyAppendLosesNothingIfAnotherEntryPrecedesItsRepetition`. One of its cases |
| `remote` `TestRollbackTruncatesOnlyWhatAReplayConfirms` | replaced | `packstore` `TestRollbackRemovesOnlyAnIncompleteSlice` |
| `remote` `TestCloneRecordsAFailedSyncOnceItsLinkReturns` | ported | `replica/faulttest`. The operator's maintenance may report the failure, which the other server has recorded |
| `remote` `TestRepairSupersedesAnUnrecordedSyncFailure` | ported | `replica/faulttest`. The same |
| `remote` `TestRestoreThatRepeatsAnEpochSupersedesAnUnrecordedSyncFailure` | ported | `replica/faulttest` |
| `remote` `TestLateEpochMarkerDoesNotSupersedeAnUnrecordedSyncFailure` | replaced | `replica/faulttest` `TestEarlierRepairDoesNotSupersedeAnUnrecordedSyncFailure`. There are no epoch markers |
| `remote` `TestChangeOfURLKeepsAnUnrecordedSyncFailure` | ported | `replica/faulttest` |
| `remote` `TestListUploadsOfReadsNoDeferredHistory` | replaced | `transfer/upload` `TestSelectionOfUnsavedUploadsReadsNoDeferredHistory`. Through the public API |
| `remote` `TestVerifiedReadDistinguishesACorruptReplyFromACorruptFile` | replaced | `replica/faulttest`. Through the public API, without exact counts of reads |
| `remote` `TestEntryIsRepeatedIfAFenceHasVoidedIt` | replaced | `replica` `TestFenceVoidsAnEntryInTransit` |
| `remote` `TestStaleFlagIsNotRepeatedAfterACompletedRepair` | replaced | `replica` `TestPausedFinderDoesNotFlagARepairedServer` |
| `remote/upload` `TestPushEndsAlthoughNoConnectionOutlastsAnObject` | ported | `transfer/upload`. The edit hits the only interrupted append, instead of the seventh piece |
| `remote/upload` `TestContinuedAppendDoesNotCommitALateWriteWhoseSyncFailed` | replaced | `transfer/upload` `TestLateSyncHidesNoWritebackErrorOfALaterAttempt`. No append is continued, so all bytes of the interrupted one are evicted |
| `remote/upload` `TestRepairReplacesAnExtentThatNoConnectionOutlasts` | ported | `transfer/upload` |
| `remote/upload` `TestMaintenanceEndsAlthoughNoConnectionOutlastsAnIndexFile` | ported | `transfer/upload` |
| `remote/upload` `TestReplacementEndsAlthoughNoConnectionOutlastsTheReserve` | ported | `transfer/upload` |
| `remote/upload` `TestPushUsesShortPiecesIfEachAttemptLosesTheReplyToItsSync` | ported | `transfer/upload`. Replaces lose their replies too |
| `remote/upload` `TestPushSendsACorruptRefusedUploadAgain` | ported | `transfer/upload` |
| `remote/upload` `TestRepeatedPushDetectsAPartThatALateAppendHasReplaced` | replaced | `transfer/upload`. **the push sends the commits again and is saved, instead of ErrCorrupt.** A new clone must have every value |
| `remote/upload` `TestPushChecksItsUploadIfAFenceFollowsItsEntry` | replaced | `transfer/push` `TestPushChecksItsUploadIfASnapshotFollowsItsEntry`. The new move must reach only intact slices |
| `remote/upload` `TestLargePushIsSavedAlthoughTheCloneCannotStoreItsProgress` | ported | `transfer/upload` |
| `remote/upload` `TestPushEndsAlthoughEveryAttemptIsShorterThanItsReadBack` | ported | `transfer/upload` |
| `remote/upload` `TestPushRewritesTheCorruptBaseThatItHasRead` | ported | `transfer/upload` |
| `remote/upload` `TestPushIsNotSavedUntilItHasRewrittenTheCorruptionThatItsCloneHasSeen` | ported | `transfer/push`. Replaces fail too, and a sync is partial too |
| `remote/upload` `TestSlowPushIsNotRolledBack` | ported | `transfer/upload` |
| `remote/upload` `TestFinishedUploadOutlastsThatOfASlowerServer` | ported | `transfer/upload` |
| `remote/upload` `TestTransfersFinishOnShortLivedConnections` | ported | `transfer/upload` |
| `remote/upload` `TestKilledPushResendsLittle` | ported | `transfer/upload` |
| `remote/upload` `TestLargePushFillsTheLink` | ported | `transfer/upload` |
| `remote/upload` `TestRemoteIsCreatedOnASlowLink` | ported | `transfer/upload` |
| `remote/upload` `TestFenceDoesNotOverruleALossWithoutAStaleFlag` | replaced | `transfer/push` `TestPushThatSendsCommitsAgainReachesNoDiscardedSlice`. Its course "collection" |
| `remote/upload` `TestUploadThatResumedACorruptPartIsNoCopy` | ported | `transfer/upload`. Any error counts; a push of the branch must then restore the values |
| `remote/upload` `TestUploadThatLinksToALostSliceIsACopyOnlyIfItsParentHasOne` | replaced | `transfer/upload`. **saved by a new upload instead of ErrCorrupt.** A new clone must have every value |
| `remote/upload` `TestSizeIndependentFailureSuspendsTheInterruptionLimit` | replaced | `packstore`. Seeded, for the estimate of format 3 |
| `remote/upload` `TestPushReadsBackTheUnsavedCommitsThatItSharesWithAnotherRef` | ported | `transfer/upload`. **One case may have 4 copies instead of 2.** Each server must return the value. Also with a healed second server |
| `remote/upload` `TestChangedValueIsReadableAlthoughAnOlderVersionIsCorrupt` | ported | `transfer/upload` |
| `remote/upload` `TestEveryChangedValueIsReadableAfterRandomCorruption` | ported | `transfer/upload` |
| `remote/upload` `TestUncommittedCopyIsNoBase` | replaced | `transfer/upload`. The copy is that of a refused push |
| `remote/upload` `TestFirstSavedPushReadsBackWhatEarlierPushesUploaded` | ported | `transfer/upload`. Without the state of release 0.3 |
| `remote/upload` `TestResumedPushSendsTheObjectsOfACorruptPartAgain` | ported | `transfer/upload` |
| `remote/upload` `TestUploadThatLinksToACorruptOneIndirectlyIsNoCopy` | replaced | `transfer/upload`. The same |
| `remote/upload` `TestReadBackResumesOnConnectionsShorterThanAChunk` | ported | `transfer/upload` |
| `remote/upload` `TestResetWastesOnlyOneLargeRecord` | ported | `transfer/upload` |
| `remote/upload` `TestResetBetweenPipelinedAppendsKeepsPartsSmall` | ported | `transfer/upload` |
| `remote/upload` `TestResumedPushIgnoresTheShortPackMarkerOfAConcurrentRepair` | replaced | `transfer/upload` `TestResumedPushFailsIfAConcurrentRepairFindsItsPartShort` |
| `remote/upload` `TestPushAfterARefusalIgnoresTheShortPackMarkerOfAConcurrentRepair` | replaced | `transfer/upload` `TestPushAfterARefusalFailsIfAConcurrentRepairFindsItsUploadShort` |
| `remote/upload` `TestResumedPushDetectsAPartThatALateAppendHasReplaced` | ported | `transfer/upload` |
| `remote/upload` `TestKilledPushResumes` | ported | `transfer/upload` |
| `remote/upload` `TestKnownIssueLostReplyToAShortPieceRestartsTheAppend` | replaced | `transfer/upload` `TestLostReplyToAShortPieceRepeatsOnlyThatPiece`. TA6 is gone, also if every second reply is lost |
| `remote/upload` `TestKnownIssueLateSyncHidesTheWritebackErrorOfTheNextAttempt` | replaced | `transfer/upload` `TestLateSyncHidesNoWritebackErrorOfALaterAttempt`. TA7 is gone |
| `remote/upload` `TestKnownIssueRepairFailsIfNoConnectionOutlastsACheckpoint` | ported | `transfer/upload` `TestRepairOfManyTagsEndsOnShortConnections`. KB27 is gone |
| `remote/upload` `TestRepairEndsAlthoughNoConnectionOutlastsATable` | ported | `transfer/upload` |
| `remote/upload` `TestPushOnASlowLinkContinuesAnAppendBeforeItTimesOut` | ported | `transfer/upload` |
| `remote/upload` `TestPushEndsIfTheLastBytesOfEachConnectionArriveLate` | ported | `transfer/upload`. Long replaces fail too |
| `remote/upload` `TestOnlyAnOrdinaryPushHasAWindow` | ported | `transfer/push` |
| `lengthlog` `TestEntryThatNoClientCouldDecodeIsNotEncoded` | replaced | `replica/faulttest`. With two moves of one sequence |
| `lengthlog` `FuzzDecodeEntries` | ported | `commitlog` |
| `lengthlog` `TestLateEntriesChangeNothingThatIsSaved` | replaced | `commitlog` `TestEachAcceptedEntryHasSeenThePreviousOneAndCorruptionAcceptsNoOther` |
| `lengthlog` `TestEpochSealsPacksAndVoidsOlderEntries` | replaced | `commitlog` `TestWindowRule`. A fence voids entries; seals are files |
| `lengthlog` `TestDamageToOneCopyLosesNothingAndToBothIsNoticed` | replaced | `commitlog` `TestOneCorruptByteHidesNoEntry`. And `TestSingleServerNoticesThatItsLastEntryIsUnreadable` |
| `lengthlog` `TestUnknownEntryIsDamage` | replaced | `replica/faulttest`. With an undecodable payload |
| `lengthlog` `TestTextCannotForgeAnEntry` | ported | `commitlog` |
| `lengthlog` `FuzzDecodeEntry` | replaced | `commitlog` `FuzzDecodeUpdate` |

| dropped, because its subject is gone | tests |
|---|---|
| atomic groups of refs | `push` `TestLaterPushBringsAMissedPushOfSeveralBranchesWhole`, `push` `TestPushWithoutTheServerThatHasAPushOfSeveralBranchesKeepsThemTogether`, `push` `TestPushReplicatesAMissedPushAlthoughAnIdleClientHoldsTheLease`, `push` `TestKnownIssuePushSplitsAPushThatOnlyAStaleServerHas`, `push` `TestEntryOfAnEarlierReleaseDoesNotHideAMissedPushOfSeveralBranches`, `push` `TestEntryOfAnEarlierReleaseDoesNotStopAPushThatSplitsNone`, `push` `TestKnownIssueEarlierEntryBeforeTheCheckpointHidesAMissedPush`, `push` `TestPushOfANewBranchDoesNotSplitItsFirstPushWhileTheLeaseIsHeld`, `push` `TestKnownIssueCloneSplitsItsOwnInterruptedPush`, `push` `TestLeaderSplitsNoPushByMergingAnOffer`, `push` `TestCloneThatHasFetchedOneBranchOfAPartialPushDoesNotSplitIt`, `push` `TestPushDoesNotSplitAPushOnAStalledServer` |
| copies of entries, or markers of short packs and epochs | `push` `TestPushDoesNotInheritTheMarkerOfAnEarlierPush`, `remote` `FuzzShortPackMarker`, `remote` `TestAdjacentRepetitionStoresNoEntryCopy`, `remote` `TestRecordThatWasHealedWithoutEntryCopiesStaysInService`, `remote` `TestEntryCopyDoesNotApplyToARestoredRecord`, `remote` `TestShortPackMarkerAppliesToAPrefixOfThePack`, `remote` `TestHeaderOfFormat1IsFoundAfterAnyMarker`, `remote` `TestHeaderOfARootCommitIsFoundAfterAnyMarker`, `remote` `TestKnownIssueEarlierRepairOfAPairDoesNotSupersedeASyncFailure` |
| a unit test of deleted code; `internal/upgrade` tests its own decoders of formats 1 and 2 | `remote` `TestAnnotationKeepsThePushNumber`, `remote` `TestFormatFilesKeepTheirBytesAndTheServerID`, `remote` `TestHistoryLinksReachEveryCommit`, `remote` `TestHeaderOfFormat2DecodesToItsFields`, `remote` `TestSkipLinksKeepWalksShort`, `remote` `FuzzDecodeFormat`, `remote` `TestCheckRequiredFeaturesFailsIfTheFormatFileCannotBeRead` |
| locks that are directories, or that hold a rollback copy | `remote` `FuzzParseLockName`, `remote` `TestRollbackDoesNotWarnIfTheSealPrecedesTheLock`, `remote/upload` `TestLockIsAFileOnlyInFormat2AndExpiresInBoth` |
| checkpoints, or the replay of the shared length record | `remote` `TestOldPendingLoadMovesToTheLatestCheckpoint`, `remote` `TestSupersededCheckpointsAreKeptWhileRecent`, `remote` `TestLongTailMovesToACheckpointBeyondIt`, `remote` `TestRenewedLoadDetectsALossAfterItsAnchorCheck`, `remote` `TestReplayFromStartKeepsOnlyTheEndOfTheRecord`, `lengthlog` `TestRefusedEntryCommitsItsSlicesAndMovesNoRef`, `lengthlog` `TestPartialReplayFromCheckpointEqualsFullReplay`, `lengthlog` `TestCommitIsDecidableFromAnyLaterState`, `lengthlog` `FuzzDecodeCheckpoint` |
| samples of an upload, or the list of unreferenced heads | `remote` `TestUploadSamplesItsNewestSlicesAndTheLastOfEachPack`, `remote` `TestEvictedUploadIsNotReused`, `remote/upload` `TestReadableObjectsOrARepairOverruleTheSamplesOfAnInterruptedPush` |
