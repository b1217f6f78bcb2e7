# Ported tests: reads, syncs, status and maintenance

Names omit the prefix `Test`. A ported test keeps its name, fault, limits and assertions. The new packages are below `internal/transfer`, unless they have no slash.
Their `TestMain` selects format 3. [format-3-reads.md](../format-3-reads.md#what-the-ported-tests-found) lists the faults that the port has found.

## Ported

| old package | tests | new package |
|---|---|---|
| `fetch` | `PeriodicCopiesDoNotLengthenAChain`, `RepairNamesTheVersionsThatAreLostWithTheirBase`, `GrowingLogSendsOnlyItsNewBytes`, `LazyGetOfAChainTakesThreeMoreRoundTrips`, `BaseOnAnUnpushedBranchIsNotUsed`, `StagedVersionIsNoBase`, `UploadIsCompleteIfTwoCommitsAddOneBlobOverDifferentBases`, `ValueMergedByARuleIsSentAsADelta`, `AbsentBaseIsNotDownloadedByACommit`, `CorruptLocalBaseIsNeverUsed`, `WrongCachedDeltaIsNotSent`, `ChainIsReadAndHealedFromBothServers`, `OnlyCopyInAChainIsHealedFromAClone`, `LazyCloneRestoresAValueWhoseBaseIsLost`, `EmptyServerIsFilledWithDeltas`, `DownloadReturnsTheErrorOfARequestIfNoRequiredObjectIsMissing`, `LazyReadUsesAServerThatHasReturned`, `UnfinishedCloneIsOnTheRequestedBranch` | `transfer/fetch` |
| `fetch` | `CyclicDeltasAreResolvedThroughAStandaloneCopy`, which selects the standalone copies by their kind and not by their order; `ResumedPushUsesADeltaOnlyWithItsBase`, which also counts the records in fragments | `transfer/fetch` |
| `fetch` | `NewClientNoticesThatEitherServerHasLostTheLastPush`, `StatusShowsAMissingCommitWithoutTheCursor` (the cursor is `buckets/scrub`), `StatusAndMaintenanceOfHalfAPairArePartial`, `StatusListsTheServersThatHaveLostASavedHead` | `transfer/status` |
| `fetch` | `MatcherSelectsNamesAndGlobs`, `BenchmarkMatchNamedRefs` | `backend` |
| `remote/download` | `KilledSlowFetchKeepsItsCompleteSlices`, `CloneFollowsTheFasterServer`, `ReadCostsDoNotGrowWithTheRemote`, `LazyExportReadsLittleOfALargeIndex`, `ObjectsBehindADamagedTableAreFoundAndIndexed`; `PushesAloneRebuildTheIndexAndRemoveSupersededFiles` without its count of checkpoints | `transfer/download` |
| `mergequeue` | `ConcurrentSyncsOfOneBranchLoseNothing`, `SyncDoesNotMergeARefusedPush` | `transfer/offers` |
| `maintenance` | `LongPushLeavesMaintenanceToTheBackground`; `OverdueMaintenanceRunsInThePush`, `CloseCancelsBackgroundMaintenance` and `PushAfterABurstLeavesMaintenanceToTheBackground`, in which 16 pushes stand for a checkpoint interval, and the object index for a checkpoint | `maintenance` |
| `maintenance` | `KnownIssueOverloadRaisesTheCostOfEachPush`, as `OverloadDoesNotRaiseTheCostOfEachPush`, with a limit of 16 KiB instead of 20 | `maintenance` |
| `lazy` | `LazyCloneCanPushAfterPullingAnUploadOfAnEarlierCommand`, whose offer goes through `backend.BranchSync`; `ChangeOfURLsClosesTheDownloadSessions`, on empty remotes instead of empty directories | `lazy` |
| root | `OwnerIsKnownAfterTheAcceptedLossOfAnotherBranchsHead`. It failed because the fixture's repair always passes `--admit`, which announces a restore. It now runs the plain command, as it did on format 2 | root |

## Replaced

**Bold** marks a limit or a promise that is weaker than before.

| old package and test | new test | difference |
|---|---|---|
| `fetch` `CloneWarnsOnlyOfCorruptUploadsThatItNeeds` | the same name in `transfer/fetch` | The upload that no ref needs is one that a repair has replaced. Any other that a link reaches is repairable, so its warning is right. |
| `fetch` `ListingWithACorruptCommitIgnoresOtherPushes` | the same name in `transfer/status` | It counts the reads of a feed, and expects those of a listing without concurrent pushes. |
| `remote/download` `CorruptReplyHidesNoCommitOfASlice`, `ReadErrorLeavesAGapInTheObjectIndex`, `SliceIndexFindsSlicesThatWereUnreadableWhenItWasExtended` | `transfer/fetch` `FailedReadLeavesNoPermanentGapInTheIndex` | One index has commits and values. After a zeroed reply it must be complete at once, and after a bad sector with the next update. |
| `remote/download` `PushIsRefusedAlthoughEachReadOfTheHistoryHasAnotherCorruptCommit` | the same name in `transfer/download` | Each slice is read again by itself, so the first read of each commit is corrupt. New: an ancestor stays up to date. |
| `remote/download` `WaitingCallersShareOneFailedComputation` | `transfer/download` `ConcurrentLookupsShareOneTimeout` | Through the public API. |
| `remote/download` `LazyHistoryTakesFewRequests` | the same name in `transfer/download` | **Above 24 pushes, the limit of 32 requests grows by one for every three. A pattern may take 32 more.** No header embeds earlier commits, and a pattern reads 16 feeds on each server. |
| `remote/download` `AnswersSurviveLossOfDerivedFilesAndUpkeepRestoresThem` | the same name in `transfer/download` | It damages the catalog instead of the checkpoints. **A listing without a clone may read 10 KiB instead of 2,** and uses no derived file. |
| `mergequeue` `LeaderDoesNotPublishTheOfferOfASyncThatReportedAConflict`, `SyncReportsNoConflictIfALeaderHasPublishedItsOffer`, `ConflictedSyncReportsAnOfferThatItCannotCancel` | the same names in `transfer/offers` | The author pauses once it has found the conflict, and the leader at its claim of both offers. The server that fails is the first, which has the file. |
| `mergequeue` `ConflictedSyncReportsAnOfferThatMayStillArrive` | the same name in `transfer/offers` | The lost append is the offer item, on the first server. |
| `mergequeue` `RepairDoesNotPublishACancelledOfferWhoseEntryIsLost` | the same name in `transfer/offers` | It zeroes the winner's entry, which leaves the author's void one, and the cancellation. |
| `maintenance` `CheckpointsContinueWhileEveryCloneIsAlwaysPushing` | `PushesStayCheapWhileEveryCloneIsAlwaysPushing` | It asserts what checkpoints were for, and that the index catches up afterwards. |
| `maintenance` `SlowCheckpointIsNotRepeatedByLaterPushes` | `SlowIndexUpdateIsNotRepeatedByLaterPushes` | The slow writes are the runs of the index. |
| `branchsync` `SyncThatHasMovedTheBranchOnOneServerIsPartialIfItsMergeFails` | the same name | The second server diverges between the two entries, since an earlier divergence refuses the push before any. |
| `branchsync` `CommitsOfAnotherProcessCostNoFurtherRequests` | the same name | It counts the reads and appends at the transport. The sync's own count races with its four unawaited appends, and failed 2 of 20 runs. |
| `branchsync` `RacedSyncWaitsOnceForAServerWhoseWritesHang` | the same name | The rival pushes at the first append, and the sync must have merged it. The old hook on `format` matched nothing. |
| `tracking` `PullStoresTheCorruptionOfEitherServer` | the same name | The corrupt header is that in the data file, as a fetch reads no index file. |
| `tracking` `LostPartialPushReturnsWithItsTag`, and the users of `PushUnsavedTag` | the same names | The partial push starts no background step. A full disk now makes one due, which completed the push and so removed the fault. |
| `tracking` `CorruptionOfARefusedUploadIsNoLoss` | the same name | Unchanged. New: its author's sync then saves intact values. |
| `tracking` `ServerStateOfTheFirstReleaseIsEvidenceForItsOwnURLOnly` | `StateOfAServerIsEvidenceForItsOwnURLOnly` | The same script with the state of format 3. |
| `tracking` `PushWithoutTheSecondPositionRaisesNoAlarm`, `CloneHasASavedTagThatTheSecondServerHasLost` | the same names | The lost appends are the confirmation and the witness. The old hook matched nothing on format 3. |
| `tracking` `FetchRestoresALostPushAtomically`, `LazyFetchRestoresTheCompleteHeadsAtomically` | `FetchRestoresEveryRefOfALostPush`, `LazyFetchRestoresTheCompleteHeads` | Without the check of a single entry. |
| `cli` `WatcherPushesALeftBranchWhileTheCurrentOneWaitsForItsGroup` | `WatcherPushesALeftBranchWhileTheCurrentOneFails` | The appends to the current branch's record fail. |
| `sim` `FetchPushesBackAHeadThatAPowerLossHasRemoved` | the same name | The reader first fetches the branch by name, and must have seen the head. **A pattern does not show the entry of a killed writer, which has no note.** New: a clock that is an hour ahead. |
| `sim` `FetchedTagSurvivesAPowerLoss` | the same name | A new clone must have the tag, durably. **An earlier clone may omit it,** for the same reason. |
| `sim` `LazySyncDownloadsNothingForAServerThatFailedItsPull` | the same name | It permits reads of the length of a trailer, which show that a linked slice is present. |
| `sim` `SyncThatReportsAConflictHasCancelledItsOffer` | the same name | It drops the receipt that rejects the offer, and not the first one. Otherwise its mutation passed after some draws. |
| `sim` `ZeroedPackIsReportedWithFileAndObject` | the same name | The zeroed range starts 20 bytes later, behind the commit, since the header has grown. |

## Dropped

| reason | old package and tests |
|---|---|
| refs of one push move separately | `tracking` `FetchRestoresNoSubsetOfTheRefsThatOnlyAPushHasSeen`, `RepairRestoresNoHeadThatOnlyAPushHasSeen` |
| no client writes format 1, or as release 0.1 | `fetch` `Format1GetsNoDeltas`; `reuse` `RepairCopiesDeltasAndOmittedValuesToFormat1`, `PushToFormat1SendsRenamedValues`; the four "legacy" cases of `lazy` `NewLazyCloneDuringAnOutageDownloadsOnlyTheUnsavedPushes` |
| unit tests of deleted code | `fetch` `BenchmarkTimeline`; `remote/download` `BudgetFollowsTheRateOfTheLink`, `SliceDoesNotHoldTheCommitsThatItLinksTo`, `HeaderOfFormat2RejectsTheTableAndRecordsOfAnotherSlice` (an address has the digest of the table) |

`lease` had no test of its own.
