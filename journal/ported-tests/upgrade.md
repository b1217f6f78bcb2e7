# Ported tests: the upgrade, and the decoders of formats 1 and 2

Names omit the prefix `Test`. Every new test is in `internal/upgrade`, or in `internal/upgrade/oldformat` where that is stated.
[format-3-upgrade.md](../format-3-upgrade.md#tests-without-the-old-writer) explains the fixtures.

## The upgrade from format 1 to format 2

| old package and test | result | new test, or the reason |
|---|---|---|
| `repair` UpgradeFailsIfAServerLeavesServiceBeforeItsFormatChanges | replaced | ServerThatLeavesServiceDuringTheUpgradeGetsTheRefsOfItsPeer. The upgrade now finishes from the peer, and fails only if both have left |
| `repair` RepairOfAnUpgradedServerKeepsItsImmutableFormat | ported | same name. It protects the format file only; append-only packs are a matter of format 3's healing |
| `sim` UpgradeThatIsKilledAtAnyRequestCanBeRepeated | replaced | UpgradeContinuesAfterAKillAtEachStep; LateRequestOfAKilledUpgradeIsHarmless delivers the held request after the second run |
| `sim` RepeatedUpgradeStartsNoEpoch | replaced | RepeatedUpgradeWritesNoPackAgain, which also compares the snapshot |
| `sim` PushThatAnUpgradeOvertakesIsSaved | replaced | PausedOldPushIsConvertedOrFails, OldPushDuringTheUpgradeIsConvertedOrFails. An old program is fenced out, so the new one saves its commit |
| `sim` UpgradeChangesNothingWhileAServerIsUnreachable | replaced | IncompleteOrMismatchedURLsAreRefused, which compares every file |
| `sim` RepairGivesAnOldOrEmptyDiskTheFormatOfItsPeer | ported | same name. An old disk must be emptied first, and needs an admission |
| `sim` UnknownFeatureAsksForAnUpgradeAndChangesNothingOnFormat2 | replaced | UnknownFeatureOrCorruptFormatFileIsRefused, for the only command that still reads that file. It failed at first |
| `sim` MaintenanceReplacesAFormat1FileThatFollowsAFormat2Fence, RepairOfACorruptFormatFileKeepsAnUpgradeThatTheCloneHasNotSeen | replaced | PausedOldRepairDoesNotReturnTheOldFormatToService: the store directory decides the format, and another upgrade restores the file |
| `sim` HalfUpgradedPairWorksAndMaintenanceFinishesIt | dropped | No program writes two formats. After the fence only `remote upgrade` finishes, and every command says so (LongHistoryIsContinuedAfterItsLastEntry) |
| `sim` EarlyUploadInFormat2IsNotCommittedOnFormat1 | dropped | No program writes format 1 or 2 |

## The upgrade to format 3

These tests created their remotes with the old protocol. Each keeps its name and assertions, and now starts from a fixture, except as listed.

| test | change |
|---|---|
| PausedOldPushIsConvertedOrFails, UpgradeContinuesAfterAKillAtEachStep | They replay the recorded writes of a real push. "It exits 0" became "a length record accepts it", which is checked for each server, and so also for a partial push. After a fence, every entry must be void and stale |
| PausedOldRepairDoesNotReturnTheOldFormatToService | It replays each suffix of a real repair's writes, a replace of `format` and a deletion of the marker. A recording cannot react to replies, so PausedReleaseExitsZeroOnlyForAConvertedPush pauses the real programs. That test needs `testdata/generate.sh`, and CI skips it |
| DateGivesTheRightHeadOrARefusal | A test-only encoder writes the entries, with the same seeds and draws |
| FullDiskLeavesTheOldFormatWorking | It asserts the free space that the old push took, instead of making that push |
| RepeatedUpgradeWritesNoPackAgain, LostPackOfAnEarlierRunIsRefused | The first run is a preparation instead of being rejected at the fence. The fixture has 4 packs, where 5 were required |
| ReleasedFixturesAreUpgraded | Its comparison of the reflog moved to HistoryOfEachReleaseIsUpgraded, which has the output of release 0.4 |
| OldCloneSendsOnlyItsNewCommits | `IsSaved` is asserted for clones of 0.4. Earlier releases stored no such evidence for a fetched head |

## Decoders

| old package and test | result | new test, or the reason |
|---|---|---|
| `lengthlog` LateEntriesChangeNothingThatIsSaved, RefusedEntryCommitsItsSlicesAndMovesNoRef, EpochSealsPacksAndVoidsOlderEntries, UnknownEntryIsDamage | ported | `oldformat` ReplayGivesEachEntryItsOutcome |
| `lengthlog` DamageToOneCopyLosesNothingAndToBothIsNoticed, TextCannotForgeAnEntry; `remote` HeaderWithTooLongReusePathsIsCorrupt | ported | `oldformat`, same names |
| `lengthlog` FuzzDecodeEntries, FuzzDecodeEntry, FuzzDecodeCheckpoint; `remote` FuzzDecodeHeader | replaced | the four fuzz tests of `oldformat` |
| `lengthlog` PartialReplayFromCheckpointEqualsFullReplay | replaced | `oldformat` FuzzReplayIsIndependentOfTheReadSize. No reader starts at a checkpoint |
| `remote` HeaderOfFormat2DecodesToItsFields, FormatFilesKeepTheirBytesAndTheServerID | replaced | HistoryOfEachReleaseIsUpgraded decodes what each release has written |
| `remote` BitRotInTheFormatFileIsCorruptionEvenIfItRaisesTheVersion, NewerFormatIsRejectedAndIsNoCorruption, FuzzDecodeFormat | replaced | BitRotThatRaisesTheVersionDoesNotStopTheUpgrade, UnknownFeatureOrCorruptFormatFileIsRefused. The decoder is `encoding/json` |
| `remote` RecordThatWasHealedWithoutEntryCopiesStaysInService, EntryCopyDoesNotApplyToARestoredRecord | replaced | EntryCopyReplacesZerosInTheLengthRecord |
| `lengthlog` EntryThatNoClientCouldDecodeIsNotEncoded; `remote` SkipLinksKeepWalksShort, HistoryLinksReachEveryCommit, AnnotationKeepsThePushNumber, and the other four of `entry_copies_test.go` | dropped | They test the old writer |
| `lengthlog` CommitIsDecidableFromAnyLaterState; `remote` ReplayFromStartKeepsOnlyTheEndOfTheRecord, HeaderOfFormat1IsFoundAfterAnyMarker, HeaderOfARootCommitIsFoundAfterAnyMarker | dropped | They test the old client's view and repair |
