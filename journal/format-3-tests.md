# The existing tests on format 3

Format 3 becomes the default only when every ported fault test passes. This is the state at 3e32b34, from one run of each top-level test in its own
process, with `BKV_TEST_FORMAT=3`. Each script of the command line counts as a test. The counts include tests that use no remote, and
skipped ones are left out. The simulation is not included.

## What the fixture does on format 3

- `GlobFiles`, `ReadHeads`, `ListRecords`, `IsEntryAppend` and a few others read either layout, with no code of the product's readers.
- `ExpectRepair` passes `--admit`, and first renames the store directory of each disk that `ReplaceDisk` has restored. That is the documented
  procedure, whereas a repair of format 2 starts a new epoch by itself. A restore without a following `ExpectRepair` stays unannounced.
  A first version renamed the directory for every remote of format 3, and so changed the tests of healing that need an unannounced restore.
- `PushUnsavedTag` fails the second server's entry instead of its upload, since a new tag needs both uploads.
- Stored copies of a backlog cannot be counted, as repeated copies replace one file. The first port passed for that reason. The tests count the link's bytes.

## Packages that stay

| package | pass | know the old layout | test a changed behavior | fail |
|---|---|---|---|---|
| `backend` | 26 | 0 | 0 | 0 |
| root | 87 | 0 | 0 | 1 |
| `cli` | 87 | 4 | 0 | 0 |
| `worktree` | 172 | 0 | 0 | 0 |
| `tracking` | 57 | 1 | 5 | 0 |
| `lazy` | 42 | 1 | 0 | 0 |
| `branchsync` | 13 | 0 | 1 | 2 |
| `reuse` | 14 | 0 | 0 | 0 |
| all | 498 | 6 | 6 | 3 |

| package | test | kind | reason |
|---|---|---|---|
| root | `TestOwnerIsKnownAfterTheAcceptedLossOfAnotherBranchsHead` | fails | After `--accept-loss`, `revert A..B` is refused without need: a commit has "an unknown branch". |
| `branchsync` | `TestFastSyncReplacesASlowHolderOfTheCatchUpLease` | fails | A fast sync does not take over from a slow holder of the lease, and ends as partial. |
| `branchsync` | `TestWaitingSyncsDoNotTakeOverOnALinkThatTheyShareWithTheHolder` | fails | At 60 KB/s, the six syncs end before the backlog has been copied once. |
| `branchsync` | `TestSyncThatHasMovedTheBranchOnOneServerIsPartialIfItsMergeFails` | changed behavior | A push is refused before any entry, so this sync moves the branch on no server. |
| `tracking` | `TestCorruptionOfARefusedUploadIsNoLoss` | changed behavior | `verify` reads only what an accepted move reaches, so it passes. |
| `tracking` | `TestFetchInALazyCloneEndsTheReportOfADiscardedCorruptHead` | changed behavior | It expects `--accept-loss` to discard the head. Format 3 does not, probably because it lists the lost value as absent. |
| `tracking` | `TestFetchRestoresNoSubsetOfTheRefsThatOnlyAPushHasSeen` | changed behavior | It tests atomic pushes of several refs. |
| `tracking` | `TestRepairRestoresNoHeadThatOnlyAPushHasSeen` | changed behavior | The same. |
| `tracking` | `TestLostPartialPushReturnsWithItsTag` | changed behavior | The same: the branch of a lost partial push returns, and its unsaved tag does not. |
| `cli` | `TestDocumentedRestoreWorksForTheConfinedAccount` | old layout | It runs the backup commands of `docs/repair.md`, which name `lengths`. The page needs those of format 3. |
| `cli` | `TestRepeatedDocumentedRestoreKeepsEachEarlierContent` | old layout | The same. |
| `cli` | `TestOpenSSHGuides` | old layout | The same. |
| `cli` | `TestWatcherPushesALeftBranchWhileTheCurrentOneWaitsForItsGroup` | old layout | It replays `lengths`, and tests groups of refs. |
| `lazy` | `TestLazyCloneCanPushAfterPullingAnUploadOfAnEarlierCommand` | old layout | Its offer calls the old `push.Run`. |
| `tracking` | `TestServerStateOfTheFirstReleaseIsEvidenceForItsOwnURLOnly` | old layout | It edits the state files of release 0.1. |

A test of a changed behavior needs a decision: a replacement that is as strict, or its deletion with the behavior.

These tests found faults that those written for format 3 had not:

| test | fault, since fixed |
|---|---|
| `TestCopiesThatReplaceBothURLsInTurnHaveLostNothing`, `TestRepairOfACopyGetsNoTagOfAnEarlierURL` | A new URL inherited the positions of the old one. After `set-url`, an older copy counted as a loss, and got the clone's tags. |
| `TestStatusOfACopyLeavesThePairInService` | The status of a backup took the real server out of service. |
| `TestFetchReportsAReusedTagWhileAServerIsOutOfService` | After an unannounced restore, a pattern fetch missed a saved tag in 14 of 20 runs. |
| `TestSavedTagIsRestoredAfterBothServersAreReplacedInTurn` | A clone that had seen a later admission refused both restored servers. It also forgot its saved tags. |
| `TestScripts/commit_owners` | `--exclude` merged an excluded commit if two pushes were within 2 s. |
| `TestHealedPartialPushIsUnsavedUntilItIsReadBack`, `TestEveryCommandStoresALoss`, `TestVerifyAndRemoteStatusReportALostHead` | The monitoring check or `verify` passed although a head was unsaved or lost. |
| `TestSimultaneousSyncsCopyTheBacklogOnceToASlowServer` | Six syncs uploaded 17.7 MB for a backlog of 7 MB, against 7.3 MB in format 2. |

## Packages of formats 1 and 2

These packages will be deleted, but many of their tests use only the public API, and need a port or a replacement. A script has classified the failures
by their first message. "Old layout" means that the test opens a file of format 2, or needs its session. "Known issue gone" means that an expected failure passes,
which may also be because its fault is injected by a path of format 2. **The last column has not been examined one by one.** Many of those inject a fault by such a path, or repair without an admission. Others may be faults.

| package | pass | old layout | known issue gone | other failures |
|---|---|---|---|---|
| `fetch` | 23 | 2 | 0 | 3 |
| `maintenance` | 6 | 1 | 1 | 3 |
| `mergequeue` | 2 | 1 | 0 | 4 |
| `mirror` | 15 | 2 | 0 | 0 |
| `push` | 17 | 19 | 1 | 13 |
| `remote` | 35 | 10 | 0 | 13 |
| `remote/download` | 9 | 3 | 0 | 4 |
| `remote/upload` | 23 | 16 | 3 | 4 |
| `repair` | 74 | 126 | 5 | 78 |
| `timeline` | 12 | 9 | 1 | 14 |
| `verify` | 1 | 1 | 0 | 3 |
| all | 217 | 190 | 11 | 139 |

Two of them are wrong answers. In `TestWrongServerClocksLeaveDatesUsable`, the stopped clocks of both servers agree, and a date gives a later head.
In `TestDateInsideTheGapsOfBothServersIsAmbiguous`, a date among pushes that both servers have lost gives a head instead of a refusal.

The other failures, without the prefix `Test`:

- `fetch`: ResumedPushUsesADeltaOnlyWithItsBase, StatusAndMaintenanceOfHalfAPairArePartial, StatusShowsAMissingCommitWithoutTheCursor
- `maintenance`: CloseCancelsBackgroundMaintenance, OverdueMaintenanceRunsInThePush, PushAfterABurstLeavesMaintenanceToTheBackground
- `mergequeue`: ConflictedSyncReportsAnOfferThatItCannotCancel, ConflictedSyncReportsAnOfferThatMayStillArrive,
  LeaderDoesNotPublishTheOfferOfASyncThatReportedAConflict, SyncReportsNoConflictIfALeaderHasPublishedItsOffer
- `push`: CloneThatHasFetchedOneBranchOfAPartialPushDoesNotSplitIt, FailedSyncOfAPackFailsOnlyThatPush, FailedSyncOfTheLengthRecordTakesTheServerOutOfService,
  FsyncCountOfAPushOverOpenSSH, LongEntryThatIsAlwaysTornIsRefusedWithTheWayOut, LossOfAPushThatWasSavedByItsRepetitionIsNoticedOnASingleServer,
  PartialPushRestoresTheCorruptUploadOfAnInterruptedOne, PushAfterACorruptReadIsPartialWithoutSpaceForThatObject, PushDoesNotSplitAPushOnAStalledServer,
  PushOfAHeadThatARepairDroppedIsRefused, PushReplacesADeadSFTPConnection, SyncOfADivergedGroupCommitsOnTheServerThatHasReceivedItsPart,
  WaitForReplicationKeepsUsingAFullServerThatIsAhead
- `remote`: ChangeOfURLKeepsAnUnrecordedSyncFailure, CloneRecordsAFailedSyncOnceItsLinkReturns,
  FailedSyncOfAnyAppendLosesNothingIfAnotherEntryPrecedesItsRepetition, FailedSyncOutlastsARestartOfTheFileServer, FailedSyncWithALostReplyLosesNothing,
  KnownIssueEarlierRepairOfAPairDoesNotSupersedeASyncFailure, KnownIssueFailedSyncOfAKilledWriterBreaksALaterPush,
  OnlyRepairReturnsAServerToServiceAfterAFailedSync, RepairSupersedesAnUnrecordedSyncFailure, RepairedShortPackIsALossOnlyIfItShrinksAgain,
  RestoreThatRepeatsAnEpochSupersedesAnUnrecordedSyncFailure, ShortPackGivesItsServerTheStaleFlag, StatusCountsExactlyTheMissingBytes
- `remote/download`: AnswersSurviveLossOfDerivedFilesAndUpkeepRestoresThem, LazyHistoryTakesFewRequests,
  PushIsRefusedAlthoughEachReadOfTheHistoryHasAnotherCorruptCommit, ReadCostsDoNotGrowWithTheRemote
- `remote/upload`: ContinuedAppendDoesNotCommitALateWriteWhoseSyncFailed, MaintenanceEndsAlthoughNoConnectionOutlastsAnIndexFile,
  PushIsNotSavedUntilItHasRewrittenTheCorruptionThatItsCloneHasSeen, RepairEndsAlthoughNoConnectionOutlastsATable
- `repair`: AcceptedLossOfAnUnsavedAncestorKeepsClosuresComplete, AcceptedLossOfAnUnsavedAncestorWithACorruptTable,
  AcceptedLossRebuildsCommitsThatInheritALostRootNode, AcceptedLossSelectsNoHeadThatInheritsALostRootNode, AppendOfAKilledPushDoesNotHideAShortPack,
  AppendOnlyPairReplicatesAfterAnAbandonedPush, AuthorRestoresAPartialPushThatNoServerHas, CloneFromARestoredServerCostsNoMore,
  CloneReportsTheLossThatItsScrubHasFound, ClonesContinueAfterABackupIsRestoredOnTheOtherMachine, ClosureCheckOfALargeUploadIsResumedAndNotRepeated,
  CommitBeforeTheMergeOfALostLeaderIsRestored, CommitInAReusedPartIsCopiedWithItsValues, ConcurrentRepairsBesidePushes,
  ConcurrentRepairsRestoreAPushFromTheCopyOfARetainedPack, CopyOfTheOtherServerIsRefused, CopyThatMaintenanceHasHealedRetiresTheOriginal,
  DelayedAppendDoesNotPreventTheRestoreFromARetainedPack, DiscardedHeadIsRestoredOnlyWithItsClosure, EarlierReleaseCannotHealTheOtherServerFromAReplacement,
  EntriesAfterALostOneAreSalvagedWithoutAClone, EpochIsNotReusedIfTheOtherServerRefusedItsEntry, EpochOfARehearsedRestoreDoesNotOutrankTheIntactServer,
  EveryCloneKeepsAServerOutOfServiceForAHeadThatOneCloneKnows, FetchFromAnotherRepositoryLeavesAnEmptiedTag,
  InterruptedAdmissionOfAnEmptyDiskDoesNotRetireTheOtherServer, InterruptedCopiesDoNotAccumulateOnAStaleServer, InterruptedRepairContinues,
  KnownIssueDiscardedCommitOfAnInterruptedPushFailsLaterPushes, KnownIssueEarlierReleaseHealsARetiredServerWithoutDerivedFiles,
  KnownIssueInterruptedCopiesStayOnceTheReserveIsUsed, KnownIssueLatencyLowersTheRateOfTheScrub, LateAdmissionDoesNotReturnTheReplacedServer,
  LateEndOfARepairDoesNotReturnItsBackupToService, LostHeadWithholdsTheOtherHeadOfItsPush, LostHeadsThatArriveAfterTheReturnToServiceDoNotBlockHealing,
  LostServerIsNotRestoredWithoutTheOther, MaintenanceHealsAReplacementThatWasAdmittedUnderAnAlias, MaintenanceLeavesAnEmptyDirectoryAlone,
  MaintenanceRecordsTheEpochOfAnInterruptedFence, MaintenanceRestoresTheDirectoryThatStopsEarlierReleasesFromHealing, MaintenanceRestoresTwoCopies,
  MaintenanceSurvivesRandomLosses, MaintenanceThatPausesBeforeItsAdmissionLeavesTheReplacedServerRetired, OneRepairRestoresAChainOfIncompleteCommits,
  OnlyAnExplicitAdmissionUndoesAReplacement, OnlyTheLastAdmittedDirectorySavesPushes, PackThatIsLostWhileARepairWritesItIsCopiedAgain,
  PartialPushSurvivesCorruptionBeforeTheCheckpoint, PushFlagsARetiredServerThatAnEarlierReleaseHasHealed, PushLeavesAPackWhoseLastEntryIsFarBackToALaterCheck,
  PushThatSpansALossAndItsRepairIsNotSaved, QuickRepairRestoresAShortPackBehindUncommittedBytes, QuickVerifyFindsAShortPackBehindUncommittedBytes,
  RefsThatNoServerHasGetACommitWithoutKeys, RehearsedRestoreThatLacksAFastForwardDoesNotOutrankTheIntactServer, RelayGetsPastDamageOnItsSource,
  RepairCatchesUpBothWaysAndLeavesASplit, RepairOfTheOriginalServerSupersedesAnInterruptedAdmission, RepairRequiresALostHeadThatIsStoredWhileItRuns,
  RepairRestoresALostServer, RepairRestoresAnObjectOfALargeUploadAfterItsLossWasAccepted, RepairReturnsAnEmptiedTagToItsCommit,
  RepairUndoesTheRollbackOfARetainedPack, RepairsRestoreAMergeThatItsLeaderHasNotFetched, RepairsRestoreTheCommitsThatLazyClonesMadeAlternately,
  RestoreOfAnOldBackupLeavesTheOtherServerInService, RetriedCopyDoesNotTakeTheSpaceOfTheReserve, RollbackKeepsTheUncommittedBytesBehindAShortPack,
  SavedTagReplacesAnUnsavedOneFromABackup, ScrubListsACommitWhoseSubstituteIsCorruptToo, SecondLazyCloneRestoresItsCommitOnALostLeaf,
  ServerStaysOutOfServiceIfTheOtherCannotReadAMissingCommit, ShortMarkerDoesNotHideTheLossOfACompletedPack,
  SingleServerStaysOutOfServiceUntilItsHeadsAreRestoredOrDiscarded, StatusCountsALostHeadThatKeepsBothServersStale, UnreadableFileCountsAsCorrupt,
  UnreadableSectorOfTheLengthRecordIsHealed
- `timeline`: BranchThatWasCreatedDuringAnOutageLeavesAGap, DateInsideTheGapsOfBothServersIsAmbiguous, DatesAreRightOrAmbiguousAfterOverlappingFaults,
  DelayedEntryGivesNoWrongHead, EachServerKeepsTheReflogAndDatesThroughRepairs, GapSurvivesTheReplacementOfBothDisks,
  HealedServerKeepsTheUnknownDelayOfAKilledPush, MoveWithoutAnUploadRecordsTheServersClock, NoMajorityOfClientsOverrulesTheServers,
  PushAfterARestoreOfEveryServerMarksTheGap, PushThatCatchesAServerUpLeavesAGap, ServerThatIsRefilledWithinASecondStillContradictsAWrongClock,
  SlowReplyDoesNotDateThePushOfAWrongClockTooEarly, WrongServerClocksLeaveDatesUsable
- `verify`: VerifyNamesADamagedObjectAndRepairReplacesOnlyItsSlice, VerifyNeedsNoWriteAccessAndToleratesDerivedDamage,
  VerifyReportsACorruptObjectOfARefusedPushUntilARepair
