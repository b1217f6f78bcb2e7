# The simulation of format 3

Format 3 may become the default only when every ported fault test passes. This note says what is ported, what the schedules
have found, and what is open. The author of the port wrote none of the protocol. Every status is model-labelled, and nobody else has reviewed it.

## Design

| option | outcome |
|---|---|
| A second simulator for format 3 | Rejected: the workload, the value model and the recovery are most of the code, and know no layout. |
| One `layout` for each server, behind which each format has its auditor | Chosen. The trace hashes of seeds 0 to 199 of formats 1 and 2 were equal before and after. |
| The product's decoder for records, as the auditor of format 2 uses | Rejected: a mutation of the window rule would then pass. The auditor has its own frames, window rule, paths and search for slices. It shares the decoders of payloads, markers and tables. |
| No auditor after a loss, as in format 2 | Rejected. The auditor stays. Until the repair, a slice of an earlier disk counts as present, and the return to service is checked at its own entry. |

Everything that only formats 1 and 2 need is in `legacy_*_test.go`. After those files are deleted, the compiler names about 22 lines that call into them.

Wrong guesses:

- The first run hung. A client held a `sync.Mutex` across a request, and simulated time does not advance while a goroutine waits for one. The simulator's runtime now lets it, and that mutex is a channel.
- I expected an entry to become durable by itself, since in format 2 any later push syncs it. In a record of its own, a killed writer's entry stays unsynced. The recovery therefore lets the kernel write the records before it compares the servers, and after it has checked the saves.
- A durable note can be split by another append, which is correct: readers then list the records.
- The first combination of old packs with a new record changed one seed of format 2, which the comparison of hashes showed.

## Checks

| check of format 2 | on format 3 |
|---|---|
| An accepted entry's slices are durable and intact, and hold its closure with each delta's base (I3, I5) | ported, for every move of an entry, again after each power loss, and after a loss too |
| Branches only fast-forward; tags never move, and reach the first server first | ported. A stale member, and a repair with `--accept-loss` after a loss, may replace a head |
| Quoted positions are durable (I4) | ported: "is on the other server" and "is mirrored" |
| No intact server is marked (I9) | ported. New: a member returns to service only with every saved commit and every closure, and only after a remount |
| A truncate needs a durable seal, at exactly the committed length (I2) | ported: a durable seal, and no truncate, delete or replace removes a slice that an accepted move reaches |
| Only derived data is replaced (I1) | ported: records, feeds, `state`, `absent`, `format` and `.data` |
| A checkpoint equals the replay (I7) | not applicable. Derived files are still damaged |
| `saved` is durable on every server, `partial` on one, with the push's uploads | ported, for each ref by its own result. New: a durable note, and no save after a stale flag |
| A refused push has moved no ref | stricter: also not by a late entry |
| A read has every earlier save, has compared every server, and pushes lost heads back | ported |
| No half of a push of two branches | not applicable: refs move separately |
| Values, merges and conflicts (promises 2 and 5) | ported. New: no leader merges the offer of a sync that has reported a conflict |
| A replayed entry repeats a real move | ported: a copied move was accepted before |
| The class of each error | ported. Two concurrent admissions may end with "run the command again" |
| The reports of `status`, `verify` and `remote status` | ported |
| Dates and the reflog were not read | new. A date is right to 3 s or refused, unless two clocks were wrong |
| After a further push no lock or uncommitted byte remains | changed with the design: after `maintain` no locked pack is torn, two days later no lock remains, and `remote gc` leaves no unreached pack |
| The recovery needs no manual command but `repair --start` | **weaker in three ways, for review.** A renamed or retired directory is admitted. If every server has lost data, an operator runs `repair --admit` in the clones. From the third round, eight days pass before each round, since a scrub begins once a week |
| The kinds of schedule "last copy", "corrupt record" and "restore report" | **to do.** Losses on every server and bit rot in records occur in the loss schedules, without those kinds' own checks of `--accept-loss` |
| Clients of release 0.1, and upgrades during a schedule | the first is not applicable. **To do:** the upgrade to format 3 is in no schedule |

A failed fsync now combines with every fault but a loss. Its bytes stay readable, and become zeros at the remount.

## Mutations

`TestChecksCatchEachMutationOfFormat3` has 28, and requires for each a seed that fails with it and not without it.

| mutation of format 2 | on format 3 |
|---|---|
| I2: truncate without a seal; to the rollback copy | ported: without a seal; the whole pack |
| I3: trust an acknowledged append; a size without an acknowledgement | ported: without its checks; an unacknowledged append. New: no fsync of a slice, and only of its last handle |
| I4: report an unsynced head as saved; take every read as durable | ported: take a head in the record as saved; no fsync of an entry, or of a note |
| I4: leave a failed fsync to the caller; do not repeat an append | not applicable: no entry depends on another's bytes |
| I4: heal before the remount | ported |
| I5: omit objects without a confirmation, or without a reuse path | ported: link without evidence; no reuse path. New: a catch-up without slices, and gc without a new collection count |
| I5: a delta without its base; I6: a local ref without its trees | **to do** |
| I6: do not push a lost head back | ported |
| I7: trust a damaged checkpoint | not applicable. New: a fetch ignores the notes |
| I8: one copy as saved; each head of a split on one server | ported |
| I9: return to service without a closure check; keep a diverged head | ported as three: without the missed moves, the missing files, or the check of own heads. New: use a stale member. The diverged head is **to do** |
| Promise 3: push a diverged head | ported. New: a catch-up does so, an entry behind its window, a tag on the second server alone, an unknown outcome as refused |
| The two of the last copy, the one of the corrupt record, and the five of reports | **to do** |
| none | New: a date ignores the latest time |

A sync that reports a conflict without cancelling its offer passed 1,000 seeds: the leader's merge nearly always conflicts too. So that check has no mutation, and is unproven.

## Directed tests

`make test PASSES=format-3` runs them. A test counts as ported only if it passes, and neither it nor its helpers name a file or type of the old layout, so that it cannot pass vacuously
on such a file. Eight tests that do were adapted or read one by one. The split between "not applicable" and "to do" was made by each test's subject, and not by running a rewritten script.

| status on format 3 | count | tests, without the prefix `Test` |
|---|---|---|
| **ported:** the same script and assertions | 78 | `SavedCommitStaysOnItsBranchAfterADivergingPushToARestoredServer`, `LateWritesFromBeforeARestoreDamageNothingAfterTheRepair`, `LateEndOfARepairDoesNotClearANewerMark`, `RepairReplacesADamagedSavedObject`, `DiskThatIsEmptiedDuringACommandIsReportedAsALoss`, `LeadersMergeSurvivesTheLossOfOneDisk`, `HeadOnTheSecondServerAloneHasACopyInTheLeadersClone`, `SavedPushSurvivesAnEarlyCommitOnARestoredServer`, `LazyCloneDownloadsAPushThatStartedDuringAnOutage`, `RaceOfTwoEarlyCommitsHasOneWinner`, `StoredTokenOfAnUnfetchedHeadIsNotExpected`, `RestoreOfTheFirstServerOverAnEarlyCommitIsNoticed`, `FaultBeforeEachRequestOfAnEarlyCommit`, `CommitOverBytesThatARestoreRemovedIsNotSaved`, `RestoreIsNoticedAfterTheRecordHasGrownAgain`, `UncommittedSliceBelowACommittedLengthIsNeverUsed`, `FetchedEntryThatVanishesIsNoLoss`, `LazyCloneKeepsNoHeadWhoseValuesCanBeRolledBack`, `PushAgainstAnEntryThatVanishesIsNoLoss`, `VerificationOfAnEntryThatVanishesFindsNoProblem`, `ListingOfAnEntryThatVanishesIsNoLoss`, `UpToDateIsNotReportedFromAnUnsyncedEntry`, `PushThatAnotherHasCarriedToTheSecondServerIsSaved`, `SplitPairIsHealedWithOneCommitEverywhere`, `LazyCloneRelaysWhatOneServerLacks`, `PushSlowerThanTheLockTimeoutEnds`, `AcknowledgedEntriesThatTearEachOtherAreSentAgain`, `ConcurrentRecoverersAreSafe`, `LateCommitEntryHasNoEffectAfterAnUnnoticedRestoreAndARepair`, `QuickVerificationOfADiskThatIsEmptiedHasADocumentedError`, `LazyClonesPushAfterLosingEachOthersPartialPushes`, `LazyCloneSurvivesTheLossOfAPushThatWasKilledAtAnyRequest`, `PushReportsASecondServerThatFailsAfterTheFirstCommit`, `InterruptedUploadLeavesNoCommitWithoutItsValues`, `ConflictInSecondRoundLeavesLocalBranch`, `NextTransferWarnsOfAFailedStep`, `SyncsAreCombinedWhileOneServerIsDown`, `ConflictingSyncsDoNotEndOneAtATime`, `PushDoesNotRelyOnItsSliceFromAnEarlierEpoch`, `CloneUsesTheOtherServerIfTheUnsavedHeadIsCorrupt`, `PushWhoseLostEntryWasVisibleIsNotRefused`, `UncertainRefusalBesideAnEmptyServerIsUnreachable`, `PushedCommitSurvivesAPowerLossOfItsClone`, `PushCompletesOnTheIntactServerIfTheRefusingOneIsEmptied`, `PartialPushThatARepairLeftOutIsNoError`, `ReadKeepsItsHeadsIfItCannotFlagTheOtherServer`, `PushIsNotSavedIfACopiedCloneReplacesItsLostSlice`, `RepairAcceptsAFormatFileThatWasRestoredAfterItsRead`, `WriteThatLandsAfterItsLockWasRemovedDamagesNothing`, `TwoAppendersOfOnePackRecordTheirOwnOffsets`, `WriteThatIsAppliedTwiceDamagesNothing`, `LostReplyIsNotTakenForAConflict`, `PushAfterAnAbortedOneSendsWhatTheRemoteLacks`, `RewoundRemoteIsNotTrusted`, `ZeroedReplyIsReadAgain`, `ZeroedRecordIsReadAgainAfterAnOutdatedCatalog`, `PushWithoutMemoryOfTheServerConfirmsItsBase`, `PowerLossDuringUpkeepLosesNothing`, `CloneThatWasKilledAtAnyWriteSurvivesALaterPowerLoss`, `CommitGraphNeverOutlivesAnUnsyncedCommit`, `HealingFollowsADiskThatIsEmptiedDuringItsAdmission`, `SerialResetFailsADelayedRequestThatStillLands`, `StatusOfAnEntryThatVanishesIsNoLoss`, `HealthyServerGetsTheCommitWhileTheOtherHangs`, `KilledHolderOfTheCatchUpLeaseCostsOnlyTime`, `SyncWithResolutionsDoesNotStarve`, `PausedSyncDoesNotGiveUpOnAFinishedCatchUp`, `PausedHolderOfTheCatchUpLeaseCostsOnlyTime`, `SyncUsesAServerThatHasReturnedSinceItsFetch`, `SyncsWithEqualRulesAreCombinedUnderThem`, `ConflictOfOneSyncBlocksNoOther`, `DeadOrPausedLeaderCostsOnlyTime`, `OnlyPermittedCommitsAreMerged`, `SustainedContentionStarvesNoSync`, `AlternatingOutagesDoNotSplitATag`, `FailureOfTheFirstServerAtAnyRequestDoesNotSplitATag`, `ListingRestartsIfAHeadVanishesDuringTheAncestryCheck`, `RolledBackPushReportsNoLossIfAnotherClientHasMadeOneOfItsUpdates` |
| **open:** ported, and failing | 11 | [see below](#open) |
| not applicable: refs of one push move separately (a decided change) | 2 | `ReplicationMovesBothRefsOfAPushThatLandsDuringItsComparison`, `ReplicationMovesBothRefsOfAPushBeforeItsCursor` |
| not applicable: no checkpoints | 9 | `SlowPushThatMovesToANewerCheckpointReportsItsOutcome`, `SlowPushDoesNotMoveToTheCheckpointOfARestoredDisk`, `SlowPushDoesNotMoveToTheCheckpointOfARestoredRecord`, `RepairedServerStaysInServiceWithoutItsCheckpoints`, `HealingOfAStaleServerWithACorruptRecordAndNoCheckpointBuckets`, `CheckpointThatOverlapsAFenceReportsNoCorruption`, `HealingIgnoresACheckpointThatContradictsTheNewEpoch`, `VerifyReportsAnEntryThatOnlyTheCheckpointHas`, `VerifyReportsAValidCheckpointWithAWrongHead` |
| not applicable: no commit with a stored token, before the comparison of the pair | 7 | `EarlyCommitBeforeARepairDoesNotCountAsSaved`, `SyncPullsAfterAnEarlyCommitOnAFailingServer`, `StallDoesNotBypassTheFirstCheckOfThePair`, `StallAfterARefusalDoesNotSplitTheBranch`, `FailureAfterAnEarlyCommitSaysThatThePushMayBeSaved`, `EarlyCommitAfterAPartialPushOfAnotherWriter`, `PushWhoseAttemptsWereNeverAcceptedIsRefused` |
| not applicable: no epoch entries, fence marks or epoch markers; the snapshot's compare-and-swap has `LateEndOfARepairDoesNotClearANewerMark` | 6 | `PausedRepairMovesNoRefInAnotherEpoch`, `LateFenceDoesNotReturnARestoredServerToService`, `PushMakesAFenceDurableBeforeItAppendsInItsEpoch`, `PushIsNotUpToDateIfItCannotReadTheEpochOfAMarker`, `RepeatedPushIsUpToDateIfAFenceOverlapsItsSizeCheck`, `PushCompletesTheEpochOfAKilledRepair` |
| not applicable: an address contains the digest of its slice, so no slice passes for another | 10 | `RepairRestoresObjectsThatNoTableLists`, `ReplicationCopiesNoIncompleteUpload`, `RepairRestoresPartsWhoseEntriesAreLostBeforeTheBatch`, `RepairDoesNotCopyAnotherPartFromTheRangesOfALostOne`, `PushDetectsAnotherAppendWithTheSuffixOfItsLastAppend`, `HealingRestoresAPartWithoutAnEntryOrATable`, `HealingDoesNotTrustTheTableOfAnotherSlice`, `HealingOfACorruptRecordEndsDespiteAPartWithoutATable`, `HealingDoesNotIdentifyAPartByTheTableOfAnother`, `PartsAndTheirCopiesHaveDistinctHeaders` |
| not applicable: entries commit no lengths and hold no seals, and locks hold no positions | 11 | `RepairActsOnALossThatOnlyALockShows`, `HealingDetectsARestoreByAnUnexpiredLock`, `LateCommitOfLengthsDoesNotShortenAPack`, `WriterAwaitsOneAppendForEachFile`, `LateRollbackCopyDoesNotDecideALength`, `VoidEntryReportsNoLossIfACopiedCloneHasCommittedItsRange`, `CheckOfASavedPushRequiresTheUploadThatItCommitted`, `RestoreThatRemovesTheSealOfASentTruncateIsNoticed`, `SealIsReadAgainAfterItsNote`, `TruncateWaitsForTheOtherServerUnlessTheDiskIsFull`, `SliceOfAVoidEntryIsNoSecondCopy` |
| not applicable: a slice is appended at most once, and sizes prove nothing | 3 | `AppendIsNotProvedByBytesThatAPowerLossZeroes`, `AppendIsNotProvedByAnEarlierAttemptThatLandsAfterIt`, `AppendIsNotProvedByASizeThatALatePieceRestores` |
| not applicable: the outcome of an entry depends on no other entry | 2 | `RefusedHeadWithoutItsClosureLosesTheBranch`, `HeadThatAPowerLossTurnsIntoARefusalIsNoLoss` |
| not applicable: offers have no lease files | 2 | `TakeoverLeaseExpiresAfterTheServerClockHasStopped`, `TakeoverDoesNotWaitForAHungLeaseServer` |
| not applicable: the upgrade from format 1 to format 2 | 9 | `UpgradeThatIsKilledAtAnyRequestCanBeRepeated`, `RepeatedUpgradeStartsNoEpoch`, `PushThatAnUpgradeOvertakesIsSaved`, `HalfUpgradedPairWorksAndMaintenanceFinishesIt`, `UpgradeChangesNothingWhileAServerIsUnreachable`, `RepairGivesAnOldOrEmptyDiskTheFormatOfItsPeer`, `RepairOfACorruptFormatFileKeepsAnUpgradeThatTheCloneHasNotSeen`, `EarlyUploadInFormat2IsNotCommittedOnFormat1`, `MaintenanceReplacesAFormat1FileThatFollowsAFormat2Fence` |
| **to do:** the property applies, but the script reads or steers the old files | 72 | `RepairEndsIfATableIsCorruptedBehindTheScrub`, `LeadersMergeIsRestoredAfterALossOnEveryServer`, `LateDeleteRemovesNoSliceThatWasCommittedAfterARestore`, `RepairCopiesNoSliceWhoseTableAndRecordsAreBothDamaged`, `NoClientLinksToASliceThatRepairCouldNotReplace`, `AuditReadsProvisionalRecordsAgainBeforeItReportsALoss`, `PushToAHealedPackIsSaved`, `BitRotInOneCopyOfAnEntryLosesNothing`, `BitRotInBothCopiesStopsEveryWriter`, `RollbackWorksOnAFullDisk`, `WritersOfOneBranchNeedALinearNumberOfEntries`, `ConflictingSyncChangesNothing`, `LateReplacementOfADerivedFileChangesNoValue`, `LazyReadSurvivesTheDeletionOfItsIndexRun`, `HalfFinishedRollbackCausesNoWarningOfCorruption`, `LeaseOfAStalledStepExpires`, `StepThatYieldsDuringAnOutageDeletesItsLease`, `RepairAdmitsADirectoryThatAnotherRepairIsCreating`, `SyncUploadsAgainARefusedPushWhoseEntryIsLost`, `RepairAdmitsADiskThatWasEmptiedAfterItsListing`, `MaintenanceRestoresAMergeWhoseParentIsInAnotherClone`, `OneOfSeveralConcurrentStepsWritesTheIndex`, `LeaseOfAKilledClientExpires`, `MaintainIgnoresTheLease`, `PushesAloneRollBackIfFileTimesNeverAdvance`, `SyncMakesAStepDueOnlyIfAServerLacksData`, `KilledLeaderDoesNotReuseItsPack`, `LeaderRestoresAMergeThatOnlyOneServerHad`, `LeaderMergesLateOffersAndStartsMaintenance`, `ConflictWithAnOfferThatIsAlsoAHeadEndsTheSync`, `SlowMergeHasFewLeaders`, `LeaderStopsOnceAnotherHasMergedItsCommit`, `LazyFetchOfCombinedSyncsReadsFewHeaders`, `LazyCloneDetectsACorruptReplyForAProvisionalSlice`, `RepairDoesNotReuseAPartWithACorruptCommit`, `ResumedPushDoesNotFlagAServerForACorruptUnreferencedPart`, `RepeatedPushIsNotUpToDateIfARepairAndARollbackOverlapItsCheck`, `NewCommitIsNotSavedIfAPartOfTheInterruptedPushIsLost`, `RepeatedPushDetectsZerosInTheLastSliceOfTheInterruptedPush`, `SyncChecksItsMergedOfferAfterAFence`, `PowerLossOfTheOnlyReachableServerIsNoLossOfData`, `SyncSucceedsAfterManyRefusedPushesAndAFence`, `RepeatedPushIsNotSavedIfAPartOfTheInterruptedPushIsLost`, `OnlyTheFirstSyncAfterAnInterruptedPushReadsItsUpload`, `PushIsNotUpToDateIfARepairAcceptsTheLossOfItsHeadMeanwhile`, `PushIsNotSavedAfterARestoreRemovesAProvedSlice`, `PushIsNotSavedIfItsFailedAttemptHidesAShortPack`, `PushIsNotSavedAfterARestoreRemovesACommittedPart`, `PushThatIsAbandonedAfterARepairIsRolledBack`, `LateTruncateAfterARestoreRemovesNoLaterPush`, `PackIsReusedOnlyAfterAPushThatEndedInTime`, `KilledPushResumesFromItsPartsInNewPacks`, `AbandonedPushIsRolledBackIfFileTimesNeverAdvance`, `SlowPushIsNotRolledBackIfFileTimesNeverAdvance`, `RoundTripCounts`, `RoundTripCountAfterAResetDuringAnAppend`, `ReadBackOfAPushDoesNotGrowWithItsParts`, `DeadClientsLockBlocksNobody`, `LostReplyOnALinkThatStaysDownIsUnknown`, `HealingRestoresTheCommitOfALostEntry`, `HealingRestoresMissingDirectories`, `MissingCommitStaysListedDuringTheNextScrub`, `PushOfSeveralBranchesIsNotRolledBackWhileItMakesProgress`, `PushChecksThePacksThatItLinksTo`, `ListingThatOmitsAPackFileIsNoLoss`, `SyncsUseTheOtherServerDuringALongCatchUp`, `CatchUpDoesNotWaitForAHungLeaseServer`, `OfferIsNotMergedUnderOtherRules`, `UnknownFeatureAsksForAnUpgradeAndChangesNothing`, `VerifyAcceptsAPowerLossThatShortensTheLastEntry`, `VerifyAcceptsAnEntryThatIsAppendedAgainAfterAPowerLoss`, `SearchForLostHeadsAcceptsAnEntryThatVanishes` |
| new | 13 | `CollectionDuringAPushFlagsNoServer`, `PushAfterAFetchOfItsProvisionalHeadIsDurable`, `FailedSyncOfAnyAppendLosesNoSavedPush`, `MaintenanceEndsAfterALostReplyToAnyWrite`, `SyncsEndAfterALostReplyToAnyItemOfTheOffers`, `BitRotInOneByteOfAnEntryLosesNothing`, `BitRotInBothFramesOfAnEntryStopsEveryWriter`, `LateTruncateAfterAnAnnouncedRestoreLosesNoSavedPush`, `RepeatedPushIsNotSavedWithoutAnyPartOfTheInterruptedOne`, `VerifyAcceptsAPowerLossThatRemovesAProvisionalEntry`, `LateWriteOfMaintenanceChangesNoValue`, `RepeatedPushConfirmsNoDescendantThatOneServerLacks`, `ListingAcceptsADirectoryThatAPowerLossRemoves` |

### Open

`BKV_TEST_FORMAT=3 go test ./internal/sim -open -run NAME` runs one.

| test | on format 3 |
|---|---|
| `FetchPushesBackAHeadThatAPowerLossHasRemoved` | On a single server, a fetch does not push back a provisional head that has vanished |
| `SyncOutsideTheQueueDoesNotStarve` | The sync takes 21 s, until its rivals stop; the limit is 8 s |
| `ReadsUseTheOtherServerIfAnUnsavedAncestorIsMissing` | A lazy clone takes the unreadable head, and fails |
| `StatusReportsAPairWhoseHeadsCannotBeCompared` | The health is `ok` |
| `SyncEndsIfTheRefusingHeadCannotBeFetched` | The sync ends, but as partial instead of refused |
| `FetchedTagSurvivesAPowerLoss` | A fetch omits a provisional tag, where format 2 makes it durable. That is safe, and the test needs a decision |
| `ZeroedPackIsReportedWithFileAndObject`, `ImmediateRestoreOfAPushsOwnPackIsNoticed` | The error names the pack, and not its file |
| `OneSyncCopiesTheCommitsOfAnOutage` | 11 syncs copy a backlog below the lease's 4 MiB; at most 2 are expected |
| `LazySyncDownloadsNothingForAServerThatFailedItsPull` | The sync reads from a data file, probably the trailer of a link |
| `SyncCompletesOnTheIntactServerIfTheOtherIsEmptied` | It does not end within 70 s. The cause is unknown |

Three tests that are counted as "to do" also show higher costs than their limits: `RoundTripCounts`, `LeaderMergesLateOffersAndStartsMaintenance` and `LazyFetchOfCombinedSyncsReadsFewHeaders`.

## Bugs found

Rates are of the schedules of that kind at the time.

| bug | found by | state |
|---|---|---|
| **Promise 3.** One zeroed reply hid the last entry, and a push dropped an accepted commit. Others made a fetch miss a save for good, or flagged an intact server | 8% of transient schedules | fixed: a reply with zeros is read again |
| **Promise 1.** A fetch stored a head that it had only seen as saved, so a push exited 0 with an unsynced entry, or without a note | 3% | fixed: confirmations |
| **Promise 1.** A restore between a push's slice and its entry left a saved head without its upload | 3% of loss schedules | fixed: trailers are read after the entry |
| **Promise 3.** A catch-up copied a stale member's backward move to the intact server | 1 seed | fixed |
| A member returned to service while a displaced append filled the range of a lost slice | 1 seed | fixed |
| An admission wrote its snapshot only to the new server, which took the intact one out of service | 2 seeds | fixed |
| A push took an upload that `remote gc` had deleted for a loss, in two ways, and flagged both intact servers | 0.5% | fixed |
| A leader without a usable server panicked | `bkv-bench history`, then 1 seed | fixed |
| A leader's heartbeats passed for the progress of its claim, so a lost reply hung the sync | 2% | fixed |
| Appends to the catalog and to `absent` had no timeout, so a lost reply hung maintenance | 1% | fixed |
| Dates gave a head seconds before its push, and a `recovered/` branch before it existed | 1% | fixed |
| `repair --admit` after a restore in place fenced no record, so a late entry was accepted without its slice | directed | fixed |
| A return to service waited for an unsaved head without a copy | 2 seeds | fixed |
| A full disk, and a restore without a record's directory, were reported as a missing file | 1% | fixed |
| A failed stat of a feed caused a read of negative length | 0.3% | fixed |
| `verify` with one URL of a pair was partial; a zeroed read of `format` was a loss; a quick `verify` misreported an emptied disk | every loss schedule; 0.4%; directed | fixed |
| **Promise 1.** A repeated push confirmed a descendant that one server lacked, or had without a note | 3 of 2,500 | fixed |
| A listing of the records failed if a directory vanished meanwhile | 1 seed | fixed |
| A repair failed if a power loss removed a pack between its stat and its read | 1 of 2,500 | fixed |
| A member returns to service while an unsaved older move that only it has lacks its slice, unlisted in `absent`; or while its data file holds another slice at the offset of the peer's side file | 0.5% of loss schedules | **open** |
| A push that sends lost commits again links to the discarded upload, so its move reaches a missing slice, although it has every object | directed | **open** |
| No maintenance clears a damaged unsaved slice that only one server has, so `verify` keeps failing | 1 seed | **open** |
| After a restore without `packs/`, the write of a side file ends with a bare "file does not exist" | 1 seed | **open** |
| A repair succeeds, and `verify` in the same clone then misses a saved commit | 1 seed | **open**, not diagnosed |
| A fetch or read reports a missing object, a push stays refused, or a workload does not end, after losses | 4 of 900 | **open**, not diagnosed |
| After the recovery and a sync, `status` still lists a lost server | 1 seed | **open**, not diagnosed |
| A lazy clone's push searched for the objects of its read-back for an hour, under persistent faults | 1 of 800 | **open**, not diagnosed |
| `repair --admit` beside a stale survivor needs `--accept-loss`, which also gives up objects that other clones have | 1% of loss schedules | **open**: a question of design |

## Runs

Seeds change with the protocol, so a count holds for its commit only.

| kind | program | new seeds | failed |
|---|---|---|---|
| transient | before the last two fixes above | 2,500 | 4 |
| transient | after those fixes | 1,000 | 0 |
| failed fsyncs | before those fixes | 800 | 1 |
| losses | after them | 900 | 5 |
| reports | after them | 100, not new | 2 |

Two tests of format 2 have failed since a change to the object index omitted one read, which shifts every later draw:
`TestResumedPushDoesNotFlagAServerForACorruptUnreferencedPart` (a rollback leaves uncommitted bytes behind corrupt ones) and seed 2000000000169
(`status` lists a healed server as lost, after a sync). Restoring the read would only restore the old draws, so both are left failing.

`bkv-bench history --format 3` ran with 6 clients for 40 to 60 s of load.

| flags | operations | violations |
|---|---|---|
| `--sftp --disk-loss --bit-rot` | 1,013 | 6, all the recorder's: it did not know the warning for an admitted server |
| the same, corrected | 1,478 | 0 |
| `--sftp --agents --disk-loss` | 1,398 | 0 |
| `--disk-loss --bit-rot --self-heal`, twice | 1,872 and 1,797 | 5 and 4: the leader's panic, and in the first run an unsaved corrupt slice that failed `verify` |
| the same after the fix of the panic, with another seed | 1,882 | 0 |
| `--sftp --agents --disk-loss --bit-rot` | 1,493 | 0 |
