# The outcome of each known issue of release 0.4

The first 61 rows are the known issues of 0.4 (c9f5b82), in the order of its README. Of those, 11 are fixed, 10 ended by a change of the contract, and 3 are limits that an independent
[review](fault-test-review.md#after-release-04) has checked. 32 are open, and 5 more are open in part. The other 40 rows were found afterwards.

An open issue's format 3 rule is read from [the specification](../docs/format/remote.md). **No such rule has been tested against its issue**, and formats 1 and 2 keep the issue.
The test of an open issue is an expected failure, unless the row says otherwise. Each named test was checked to exist.

| issue | outcome | how, or the rule that will end it | test |
|---|---|---|---|
| KB14 | open | Format 3: one record for each ref, so no entry depends on another writer's unacknowledged bytes. | `TestKnownIssueFailedSyncOfAKilledWriterBreaksALaterPush` |
| TA7 | open | Format 3: an append counts only if one handle wrote and synced every byte. | `TestKnownIssueLateSyncHidesTheWritebackErrorOfTheNextAttempt` |
| KB15 | limit | Format 3: a slice that was whole at the seal is never removed, and a paused append also gets a side file. | `TestTruncateFromBeforeARestoreCutsNoPausedPush` |
| TS5 | open | Format 3: the upgrade fences out releases 0.1 to 0.4. | `TestKnownIssueEarlierReleaseHealsARetiredServerWithoutDerivedFiles` |
| TO1 | open | Format 3: the upgrade fences out releases 0.1 to 0.4. | `TestKnownIssueLabReportsTheLostEpochsOfAnEarlierRelease` |
| UO7 | open | Format 3: only `repair --admit` changes the members, which have identities. | `TestKnownIssueOldBackupWithALostPushTakesTheOtherServerOutOfService` |
| UG21 | open | No format 3 rule yet: it depends on the replacement of `--accept-loss`. | `TestKnownIssueKeyInALostTreeNodeCannotBeWritten` |
| GP15 | open | No format 3 rule yet: it depends on the replacement of `--accept-loss`. | `TestKnownIssueAcceptLossRereadsALostObjectForEachCommit` |
| GP16 | open | No format 3 rule yet: it depends on the replacement of `--accept-loss`. | `TestKnownIssueAcceptLossFailsForItsOwnHeadBehindAGap` |
| UG22 | open | No format 3 rule yet: it depends on the replacement of `--accept-loss`. | `TestKnownIssueCommitThatWasPushedAfterALossIsNotMergedAcrossItsGap` |
| PR4 | open | Format 3 changes the contract: the refs of one push move separately. | `TestKnownIssuePushSplitsAPushThatOnlyAStaleServerHas` |
| YC3 | open | Format 3 changes the contract: the refs of one push move separately. | `TestKnownIssueCloneSplitsItsOwnInterruptedPush` |
| PR5 | open | Format 3: only `repair --admit` changes the members, which have identities. | `TestKnownIssueRestoreOfBothServersDoesNotRetireTheMovedOne` |
| YQ6 | open | Format 3: only `repair --admit` changes the members, which have identities. | `TestKnownIssueRehearsalThatHealsASpareRetiresTheIntactServer` |
| YL4 | fixed | A saved tag replaces an unpublished one, for tags created after 0.4. | `TestSavedTagReplacesARefusedOne` |
| XC2 | open | Format 3 changes the contract: the refs of one push move separately. | `TestKnownIssueEarlierEntryBeforeTheCheckpointHidesAMissedPush` |
| XS5 | fixed | Salvage needs evidence that a head was accepted. | `TestRefusedPushWithATagDoesNotGetTheBranch`, `TestRepairOfGeneratedRacesKeepsSavedHeads`, `TestCorruptRecordSchedules` |
| YG5 | fixed | Salvage needs evidence that a head was accepted. | `TestRefusedPushDoesNotGetTheBranchAfterAnEarlierRepair` |
| YQ5 | fixed | Salvage needs evidence that a head was accepted. | `TestRefusedPushDoesNotGetTheBranchIfTheWinnerIsIncomplete` |
| YP2 | open | Format 3: a loss ends with a new epoch in `state`, and not in a derived file. | `TestKnownIssueFindingOutlastsARepairWhoseScrubCursorIsDeleted` |
| YP1 | open | Format 3: only `repair --admit` changes the members, which have identities. | `TestKnownIssueExchangedServersWithOneNewURLAreRefused` |
| YP5 | fixed | Every sync retries a lost tag. | `TestSyncOfAnotherBranchPushesBackAKeptTag` |
| XS3 | open | Format 3: the upgrade fences out releases 0.1 to 0.4. | `TestKnownIssueCancellationWithoutItsOfferIsSalvaged` |
| XV2 | open | Format 3: dates come from each ref's moves, which healing copies, and a restore needs an admission. | `TestKnownIssueRestoredServerThatHasMissedAPushLeavesAGap` |
| XV3 | open | Format 3: dates come from each ref's moves, which healing copies, and a restore needs an admission. | `TestKnownIssueDeletionOfDerivedFilesExtendsTheGapOfARestore` |
| YP4 | open | Format 3 fences out the earlier releases. Their entries from before the upgrade stay affected. | `TestKnownIssueEarlierRepairFromABackupLeavesNoGap` |
| YP3 | open | Format 3: the upgrade fences out releases 0.1 to 0.4. | `TestKnownIssueEarlierRepairOfAPairDoesNotSupersedeASyncFailure` |
| YQ4 | fixed | `set-url` keeps the unrecorded failure. | `TestChangeOfURLKeepsAnUnrecordedSyncFailure` |
| XV5 | open | Not accepted as a limit. No format 3 rule. | `TestKnownIssueInterruptedCopiesStayOnceTheReserveIsUsed` |
| LIM12 | limit (checked), and open | A limit if the heads conflict, and open if they merge. Format 3 ends it only for announced restores. | `TestKnownIssueHealingReplacesTheUnsavedHeadOfARestoredServer`, `TestKnownIssueHealingReplacesAMergeableUnsavedHead` |
| H1 | open | Format 3 fences out the earlier releases. Their entries from before the upgrade stay affected. | `TestKnownIssueDelayOfAnEarlierReleaseGivesAWrongHead` |
| YH3 | limit (checked) | It now has a warning. | `TestMergeThatContradictingClocksSelectHasAWarning` |
| KB6 | limit (checked), and open | A limit for a row without a unique key, and open for renumbered rows. No format 3 rule. | `TestRowReplacedInItsPositionKeepsItsEdit`, `TestRenumberedEqualRowKeepsItsEdit` |
| KB7 | limit (checked) | Only the writer knows the length. | `TestTableTruncatedBetweenRowsConflicts` |
| UI1 | open | Format 3: only `repair --admit` changes the members, which have identities. | `TestKnownIssueRestoreToBeforeAReplacementReturnsTheRetiredServer` |
| WM10 | contract changed | The rule declares the text, and `union` conflicts. | `TestDeclarationDecidesBetweenTwoReadings` |
| WM3 | contract changed | The rule declares the text, and `union` conflicts. | `TestTwoLinesWithOneNameMergeInALogAndConflictAsSettings` |
| MR8 | contract changed | The rule declares the text, and `union` conflicts. | `TestDeclarationDecidesBetweenTwoReadings` |
| TN5 | fixed, and open | Exclusion uses no authors. One case with a killed push and a second clone is open in formats 1 and 2. Format 3 refuses it, and the same test requires that under `BKV_TEST_FORMAT=3`. | `TestExclusionRefusesACommitWhosePushIsLost`, `TestKnownIssueExclusionMergesTheLostHeadBesideAKilledPush` |
| KB36 | contract changed | It merges under `stable_rows = true`, and otherwise still conflicts. | `TestEditsThatResembleRenumberingMerge` |
| XT2 | contract changed | It merges under `log`. | `TestAppendedRecordsOfAnyShapeMerge` |
| XN3 | contract changed | The rule declares the text, and `union` conflicts. | `TestTwoLinesWithOneNameMergeInALogAndConflictAsSettings` |
| YN8 | fixed | The ID of a conflict omits superseded values. | `TestUnrelatedCommitsOutdateNoResolution`, `TestConflictIDChangesOnlyWithTheKey` |
| YN2 | fixed | A backup remote is not asked. | `TestBackupRemoteRefusesNoRevertedRange` |
| GR1 | open | Format 3 is to allow version 2 of the merge algorithm, with which the test passes. | `TestWorkOfDailyMergesOfOneSharedKeyDoesNotGrowWithTheHistory` |
| GR2 | open | As GR1. | `TestResolvedConflictOfADailyUpdatedKeyDoesNotRecur` |
| KB18 | fixed | By markers. It remains possible in a directory that is declared `--exclusive`, and if the other clone runs 0.4. | `TestImportOfAnotherCloneMakesEachDifferenceAConflict`, `TestCloneThatIsRolledBackInPlaceUndoesNoRevert` |
| XL1 | fixed | A failed search is a conflict. | `TestOfflineImportOfASiblingDirectoryRestoresNoDeletedKey` |
| XT5 | contract changed | `put` over a staged import exits 2. | `TestEditMergesAfterCorrectionsOfAnImport` |
| YS5 | contract changed | As XT5. | `TestPutCannotDropTheDeletionOfASecondImport` |
| YF2 | contract changed | As XT5. | `TestEditMergesAfterACorrectionOfAForcedImport` |
| XM6 | fixed | No record of 0.3 is trusted. | `TestBackupOfRelease03UndoesNoRevert` |
| UF5 | fixed, and open | The next export checks the replaced file again. Open on another file system than `.bkv`, past 1,024 files or 64 MiB, and without atomic exchanges. | `TestNextExportReportsTheWriteOfASuspendedOpen`, `TestKnownIssueSuspendedOpenWritesToTheReplacedFile`, `TestKnownIssueRenameBeforeAReplacementWithoutExchangeIsLost` |
| KB17 | limit (checked), and open | A limit for a closed file or another machine. Open, without a test, for an open file on a system without leases. | `TestFileOfPausedWriterThatClosedItIsSkipped` |
| WG4 | contract changed | Every record of 0.3 now needs one `import --force`. | `TestRecordOfRelease03NeedsOneForcedImport` |
| TF8 | limit (checked) | `--append-only` ends it for the files that it matches. | `TestRotatedLogWithOpenWriterIsImportedAtOnce`, `TestRotatedAppendOnlyLogWithOpenWriterIsImportedAtOnce` |
| UP5 | open | Format 3 changes the contract: the refs of one push move separately. | `TestKnownIssueHungWritesDelayAPushBehindAMissedGroup` |
| TA6 | open | Format 3 continues no interrupted append, and writes fragments instead. | `TestKnownIssueLostReplyToAShortPieceRestartsTheAppend` |
| KB27 | open | Not accepted as a limit. Format 3 has no checkpoint or replication cursor, and writes fragments. | `TestKnownIssueRepairFailsIfNoConnectionOutlastsACheckpoint` |
| KB25 | open | Format 3: a push reads only its own ref's record. | `TestKnownIssueOverloadRaisesTheCostOfEachPush` |
| KB33 | open | It needs a pipelined scrub. No format 3 rule. | `TestKnownIssueLatencyLowersTheRateOfTheScrub` |
| ZS1 | open | It is in the clone. No format 3 rule. | `TestKnownIssueCorruptListOfAcceptedLossesFailsAMerge` |
| ZS2 | open | Format 3 ends it unless it keeps unsaved uploads by head. | `TestKnownIssueDiscardedCommitOfAnInterruptedPushFailsLaterPushes` |
| MV1 | open | As UI1. | `TestKnownIssueAdmissionOfAnUnmarkedCopyDoesNotRetireTheOriginal` |
| RA1 | fixed | A conflict, for a whole value and for a cell, field or record under a rule. | `TestChangeThatIsMadeAgainAfterItsRevertIsNotLost`, `TestFieldThatIsChangedAgainAfterItsRevertIsNotLost` |
| A quota of ProFTPD deletes packs | contract changed | Writes need `BKV_PROFTPD_NO_HARD_QUOTA=1`. A server that hides its name is not recognised. | `TestWritesToProFTPDNeedAStatementOnItsQuota` |
| gesftpserver cannot sync a directory | fixed | The probe refuses it. | `TestProbeRefusesServerThatFailsToSyncADirectory` |
| A failed `remote init` cannot be repeated | fixed | While the server answers. After a kill, the directory must be emptied by hand. | `TestFailedInitIsRepeatable` |
| `%C` omits the jump host | fixed | The test can fail only with a recent OpenSSH. | `TestTokensAreExpandedAsByOpenSSH` |
| A copy of one server is accepted as the other | fixed | It is refused. | `TestCopyOfTheOtherServerIsRefused` |
| `repair` readmits a retired server | contract changed | That needs `--admit`. | `TestOnlyAnExplicitAdmissionUndoesAReplacement` |
| Replication copies a refused entry after a gap | fixed | A window extends until its last gap is decided. | `TestCorruptRecordSchedules` |
| Replication combines two disks of its source | fixed | It checks the position after each window. | `TestReplayDoesNotCombineTwoDisksOfItsSource` |
| A refused head gets its closure late | fixed | The branch is examined again before the server returns to service. | `TestRefusedHeadWithoutItsClosureLosesTheBranch` |
| Maintenance overlaps `set-url` | fixed | The earlier servers get no head of the new ones. | `TestMaintenanceGivesTheEarlierURLsNoHeadOfTheNewOnes`, `TestMaintenanceThatOverlapsAReplacementLeavesItInService` |
| Watchers under load seem not to save | open | Not reproduced, and the cause is unknown. A commit that is already saved is now logged. | `TestWatcherLogsEachNewCommitEvenIfItWasSavedAlready` |
| Seeds 901471207 and 901158066 | open | They are UO7. | `TestKnownIssueOldBackupWithALostPushTakesTheOtherServerOutOfService` |
| Seed 901178258 | no fault | The auditor ignores the entry copies that clients read. | None |
| Seed 3000000000358 | open | `--accept-loss` outlasts the simulated timeout, probably by GP15. | None of its own |
| One lost login after black holes exits 6 | fixed | The login is repeated in time. | `TestLostLoginAfterRepeatedBlackHolesIsRepeatedInTime` |
| An unpushed secret cannot be dropped | fixed | `reset REV`. | `TestNoObjectOfADroppedCommitReachesAServer` |
| Globs ignore brackets and braces | fixed | One grammar, except in rules. | `TestMatchAcceptsEachConstruct` |
| An empty selection is silent | fixed | It has a warning. | `empty_selection.txtar` |
| The advice of `revert` deletes other labs' results | fixed | `revert --author` replaces it. | `TestRevertOfAnAuthorUndoesOnlyThatAuthorsChanges` |
| A lab's pull of `main` downloads every value | fixed | The clone becomes lazy. | `TestPullOfMainIntoALabsCloneDownloadsNoValue` |
| A Btrfs snapshot undoes later changes | fixed | By markers. | `TestRestoredSnapshotUndoesNoLaterVersion` |
| One path ends an export | fixed | It is reported and skipped. | `TestUnwritableSubdirectoryEndsNoExport`, `TestOnlyAnErrorOfTheFileSystemEndsAnExport` |
| OverlayFS loses the versions | fixed | By markers. | `TestCurrentCopyWithMarkersKeepsItsVersions` |
| A name in another case becomes a second key | fixed | Not run on Windows. | `TestNameInAnotherCaseKeepsItsKeyOnlyIfCaseIsIgnored` |
| An open file ends an export on Windows | fixed | Run only under Wine. | `TestNextExportDeletesTheLinkToAFileThatWasNotReplaced` |
| Invalid and reserved Windows names | fixed | Run only under Wine. | `TestCheckWindowsName` |
| `rsync -X` removes the marker | contract changed | Edits conflict until one `--exclusive`, which the message names. | `TestEditUnderARemovedMarkerNeedsOneDeclaration` |
| Another clone's new subdirectory restores a deleted key | fixed | It gets the search of the history. | `TestSubdirectoryThatAnotherCloneImportedRestoresNoDeletedKey` |
| `export` after `reset REV` deletes the only copy | fixed | The file is kept. | `TestExportKeepsFileWhoseImportWasDroppedWithItsCommit` |
| `reset` drops a commit of a removed remote | fixed | It is refused. | `TestResetRefusesACommitOfARemovedRemote` |
| Python: moves lose values, and names select other keys | fixed | Never released. | `test_move_keeps_every_value`, `test_copies_to_and_from_the_root_keep_their_names`, `test_name_with_brackets_selects_its_own_key` |
| `settings` keeps one section twice | fixed | A conflict. | `TestTwoSpellingsOfAHeadingConflict` |
| `settings` separates a continuation line | fixed | A conflict. | `TestMergeKeepsEachContinuationLine` |
| A truncated last line merges as an edit | fixed | A conflict. | `TestTextThatIsTruncatedInsideALineConflicts` |
| `log` keeps a partial line beside its complete form | fixed | A conflict. | `TestPartialRecordIsNotKeptBesideItsCompleteForm` |
| A text merge removes a line break | fixed | The line keeps it, and `union` conflicts. | `TestMergeRemovesNoLineBreakOfAnAddedLine` |

## Two failures that a shifted schedule showed

An omitted read of an empty index changed every later draw of format 2's simulation, and two tests failed. Restoring the read would have hidden both.

- **Seed 2000000000169, fixed.** A failed `repair` stored a finding without a problem of its own. That raised the epoch of an earlier finding, which then needed one more epoch than the repair that had healed it.
  A finding now keeps the epoch of its undescribed problem. The seed is in `TestReportSchedules`.
- **`TestResumedPushDoesNotFlagAServerForACorruptUnreferencedPart`, a wrong test.** A rollback keeps a torn append to a corrupt pack until a scrub has run, as documented. The test now runs one maintenance step before its final check.

## The check on real sensor data

At afbc4afe, on format 2 over OpenSSH: a storm of 300 warm pushes with connection faults lost none of 30,000 values. `history --sftp --agents --disk-loss --bit-rot --corpus` (seed 5999687)
had 2,912 operations and no violation.

## After the switch to format 3

The tables above are from before the switch. These rows were still open then. The files in [ported-tests/](ported-tests/) name each one's test.

| outcome | ids |
|---|---|
| fixed, with a passing test on format 3 | KB14, TA6, TA7, UP5, KB25, ZS2, YP1, YP2, XV5, KB27, KB33, TS5, UO7, PR5, YQ6, GP15, GP16, GR1, GR2, TN5, YP4, XV2, XV3 |
| fixed if the admission runs in a clone that had the old URL, while that server answers | UI1, MV1 |
| fixed on Windows, tested only under Wine; open on macOS and BSD | KB17 |
| gone by a changed contract, and so not counted as fixed | PR4, YC3, XC2 (refs move separately); YP3, TO1, XS3 (no earlier release writes) |
| narrower, and open | KB15, H1 |
| open | LIM12, UG21, UG22, ZS1, KB6, UF5 |

## Files and tables, later

| id | outcome | test |
|---|---|---|
| KB6 | fixed for a deletion among equal rows, by a conflict that `stable_rows` turns off; [the rest](bugs/bug-KB6-renumbered-row.md#independent-check) is a limit (checked) | `TestRenumberedEqualRowKeepsItsEdit`, `TestShiftOfEqualRowsNeverMovesAnEdit` |
| TE2 | fixed | `TestReportBesideARejectedHeadHasTheValuesOfTheOtherHeads` |
| KB17 | fixed on macOS and BSD, and not run there | `TestLsofFindsOnlyCurrentWriters`, `TestFstatOutputGivesTheWrittenInodes` |
| UF5 | fixed on Linux for a suspended `open`; open on a local NTFS volume; [the rest](bugs/bug-UF5-export-loses-racing-write.md#independent-check) is a limit (checked) | `TestWriteOfASuspendedOpenIsKeptInTheOutputDirectory` |

## Dates and the upgrade, later

| case | outcome | test |
|---|---|---|
| A date gave a head before its push, after a loss | [fixed](format-3-dates.md#a-second-move-to-the-same-head) | `TestEarlierMoveToTheSameHeadRefutesNoClock`, `TestEarlierMoveToTheSameHeadInOneRecordRefutesNoClock` |
| H1 | fixed on a pair, and for delays of up to 10 minutes; [the rest](bugs/bug-H1-delayed-push-dated-early.md) is a limit (checked) | `TestEntryWithoutAReceiptIsDatedByItsLatestArrival` |
| Dates after a killed push or a fast clock were refused | [fixed](format-3-dates.md#killed-pushes-and-fast-clocks), except for two cases that stay listed | `TestDateAfterAKilledPushIsAnsweredFromTheNextMaintenance`, `TestStepRefutesAFastClockOfANotedRef` |
| A pattern fetch shows a killed push only after maintenance | unchanged, and [no promise of release 0.4](format-3-dates.md#killed-pushes-and-fast-clocks) | |
| A copy answered a date at which its source was split | [fixed](remote-copy.md#a-split-source) | `TestCopyRefusesOnlyTheDatesAroundASplit`, `TestCopyGivesTheHeadOfTheSourceOrARefusal` |
| The upgrade accepted a retired server | fixed | `TestUpgradeRefusesARetiredServerThatAnEarlierReleaseHasHealed` |

## Merges, later

| case | outcome | test |
|---|---|---|
| A value from another order of merges replaced a later write or resolution | [fixed](merge-provenance.md) | `TestHeadsWhoseValuesDifferOnlyByTheOrderOfMergesConflict`, `TestLastWriteIsNotLostInHistoriesThatLostOne` |

## The scrub, later

[scrub-period.md](scrub-period.md) has the decisions.

| case | outcome | test |
|---|---|---|
| TE1 | fixed | `TestCopyHealsBitRotOfTheDestinationFromTheSource`, `TestCopyLeavesTheFreeSpaceOfEachServer` |
| Maintenance left bit rot or a missing object | fixed; an unsaved upload of a large remote needs `maintain` | `TestStepsHealBitRotInAnUnsavedUpload`, `TestStepsEndTheReportOfACorruptSupersededEntry`, `TestStepsReplaceALostSliceOfAHeadThatTheOtherServerHasInAnother`, `TestTwoCopiersAppendEachMoveOfASalvageOnce` |
| Bit rot and vanished packs waited for a week | fixed, except that a pack which no server has waits for the hash | `TestPauseOfTheScrubFollowsTheSizeOfTheStore`, `TestListingRestoresAVanishedPackBeforeTheNextHashPass` |
| `remote status` checked only recent pushes | narrower, and open | `TestStatusOfALongHistoryShowsAnOldPackThatOneServerLacks` |
| An abandoned upload stayed on a full disk | narrower, and open | `TestStepFreesACompleteUploadOnAFullDiskUnlessEveryServerHasLostData` |

## Losses and salvage, later

[format-3-salvage.md](format-3-salvage.md#rows-of-the-known-issues) has the causes.

| row | outcome | test |
|---|---|---|
| LIM12, mergeable heads | fixed, unless the remote has an accepted loss | `TestHealingMergesAMergeableUnsavedHead` |
| UG22 | fixed for a push after the acceptance | `TestCommitThatWasPushedAfterALossIsMergedAcrossItsGap` |
| ZS1 | fixed | `TestCorruptListOfAcceptedLossesFailsNoMergeOrPush` |
| UG21 | open; [a proposed limit](bugs/bug-UG21-keys-of-a-lost-tree-node.md), unchecked | `TestKnownIssueKeyInALostTreeNodeCannotBeWritten` |
| a `recovered/` branch without its objects | fixed | `TestUnsettledSalvageLinksARestoredHeadToTheValueOfAnotherRef` |
| an older head is reported as lost | fixed | `TestSavedHeadBehindAGapIsNotReportedAsLost` |
| `gc` refuses without a loss | fixed | `TestSliceThatOnlyTheOtherServerReachesIsNoCorruption`, `TestCorruptionThatAReadHasFoundKeepsUnreachableCommitsAndFailsNoCollection` |
| an unsaved head or merge is lost | as in release 0.4, but the server does not wait for it | `TestMaintenanceRestoresAMergeWhoseParentIsInAnotherClone`, and those of `unsaved_heads_test.go` |

## Membership and the return to service

[return-to-service.md](return-to-service.md) has the reasons.

| case | outcome | test |
|---|---|---|
| A member returned with a head whose upload both servers had lost | fixed | `TestMemberDoesNotReturnWithAHeadWhoseUploadBothServersHaveLost` |
| `repair --start` failed beside a survivor that was rolled back | fixed | `TestAdmissionBesideASurvivorThatWasRolledBack` |
| A directory with only `format` was reported as no remote | fixed | `TestDirectoryWithOnlyAFormatFileIsALostServer` |
| A failed fsync that neither server recorded needed two repairs | fixed | `TestOneRepairSupersedesASyncFailureThatNeitherServerRecords` |
| A member returned without a hash | fixed up to 128 MiB; the rest stays listed | `TestReturnInALargeStoreHashesWhatALossMayHaveTouched`, `TestReturnedMemberAloneHasEverySavedPushAfterARestoreWithWrongBytes` |
| A single server that was restored in place needed a `repair` | fixed for a full clone | `TestFetchPushesBackWhatEveryServerHasLost` |
| KB15 | fixed while the clocks run at the right rate; otherwise a limit, checked independently | `TestTruncateFromBeforeARestoreCutsNoPausedPush` |
| A full `repair` after an interrupted one missed bit rot, and exited 0 | [fixed](fault-test-review.md#a-continued-repair) | `TestFullRepairFindsBitRotInWhatAnInterruptedOneHadHashed` |
