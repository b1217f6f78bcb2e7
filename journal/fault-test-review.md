# Review of the changed tests, and of the claims that no fix exists

A model that wrote none of the changes compared each test of release 0.3 (4883868) with its version at e6cbaf6. The tests of merges and
rules had a separate review. Where a change was doubtful, the old test ran on the new code, or the product was mutated.

## Changed tests

"Right" means that the change is needed, and as strict as the new behaviour permits. Tests that only gained cases are left out.

| test | change | verdict |
|---|---|---|
| sim `findLeftover`, `parsePackPath` | A retained pack is exempt after a loss. | Needed, but too wide: a mutant that never rolls back a repaired server passed 200 schedules and `internal/repair`. The new `TestPushThatIsAbandonedAfterARepairIsRolledBack` catches it. |
| sim `startPushAcrossAcceptedLoss` | The pause is 10 s instead of 5, and must outlast the repair. | Right. The repair takes 5.7 s, so the old pause missed the race. |
| sim `TestRepeatedPushIsNotUpToDateIfARepairAndARollbackOverlapItsCheck` | None, but the repair became slower. | Weaker: its pause ended 87 ms before the repair, and 1.3 s after it in 0.3. It now has the same 10 s and assertion. |
| sim `TestMissingCommitStaysListedDuringTheNextScrub` | Corrupts a value instead of the commit. | Right. The old fault no longer leaves a missing commit. |
| sim `TestSyncUploadsAgainARefusedPushWhoseEntryIsLost` | Zeroes each attempt except its anchor. | Right. Three attempts now land. The old range covered anchors, so the loss was detected. |
| sim `TestResumedPushDoesNotFlagAServerForACorruptUnreferencedPart` | The first `verify` must fail. | Right. The server must still stay in service. |
| sim mutation "send a delta without its base" | Also bypasses the read-back. | Right. The old mutant broke none of 300 schedules, and seed 3 catches the new one. |
| sim `checkReplace`, `hasExpectedResult` | Accept the record from before a remount, and `ErrSyncFailed`. | Right. Both apply only in schedules that fail an fsync. |
| sim `splitRecords` | Accepts an append shorter than a marker. | Right. The auditor still hashes every committed object. |
| sim model of release 0.1 | Skips `waitForReplication`. | Right. That release has no such wait. |
| sim `runSchedule`, `checkRecovery`, seeds | Split, with new ranges of seeds. | Right. The old seeds run the same statements. |
| sim round-trip counts, fsync count of a push | One more round trip, two after a reset at `lengths`; 5 fsyncs on the first server. | Right. They are the costs of KB37 and KB14. |
| sim and `remotetest`, `Sizes.ReadBack` | Small values keep deltas and reuse paths. | Right, as that keeps the old workload. With the default, `push` and `upload` pass, except one new test that needs a small base read back. |
| `TestKilledPushResendsLittle` | Subtracts one read of the resumed parts. | Weaker, with need: the push must now read them. The ratio is 1.09, and its limit stays 1.15. |
| `TestSmallRenameTakesTheRoundTripsOfAnyPush` | Covers only a rename below the read-back threshold. | Weaker, with need: a larger one is read back. |
| `TestResumedPushUsesADeltaOnlyWithItsBase` | Kills at 3 MB instead of 2, and reuses the branch name. | Right. Only its precondition depends on the size, and it also passes 8 of 8 runs at 2 MB. |
| `TestPushAfterACorruptReadIsPartialWithoutSpaceForThatObject` | Expects exit 5 instead of 0, and checks the head. | Right (TP2). |
| `TestReadableObjectsOrARepairOverruleTheSamplesOfAnInterruptedPush` | Intact objects now overrule a sample. | Right. The old case stays, for the state of 0.3. |
| `TestPartialPushSurvivesCorruptionBeforeTheCheckpoint`, `TestAcceptedLossDoesNotIncludeALaterLossInTheSameCommit` | Setup only. | Right. The final assertions are the same. |
| The test of a full overlay | An overlay now uses a temporary file. | Right. The old assertions apply if that file cannot be created. |
| `TestUnknownFormatVersionIsRefused` | Three states of a newer release, instead of one changed digit. | Right. The digit has its own test. |
| `TestInterruptedExportLeavesEachVersionKnown` | Records the batch instead of cancelling an export. | Right. The assertions are the same, and another test fails a real export. |
| `TestDiscardedImportIsStagedAgain` | Two cases of `rm` move to tests with their own expectations. | Right (LB15). |
| Copied, renamed and generated directories; links; `TestRandomOperations` | Expect a conflict or refusal instead of a guess. | Right, and stricter. |
| Setups of import and export tests, `file_selection.txtar`, the compression benchmark | Import first, or pass `Force`. | Right. A file without a record now needs that. |
| `exclude.txtar`, `remote_urls.txtar`, `TestWritesSyncFilesAndDirectories`, and fixtures that only compile or count | One more refusal, a warning's text, one more sync. | Right. |

Another reader checked `TestFastSyncReplacesASlowHolderOfTheCatchUpLease`. It became the expected failure of KB26 when
that fix was undone, and keeps its workload.

A third reader accepted that `ReplaceDisk` moves the old files away, since deleting them raced with unfinished writes. That reader found that
the expected failures of TS1 and TS2 had lost the last steps of their tests. Those steps are back, except the check of `remote status` in
the two failing cases of TS2.

Two mutations that are new in 0.4 also changed. One of `listHiddenAncestors` was dropped, and
`TestAcceptedLossOfAnAncestorsCommitObjectPermitsNewClones` catches it. The one that heals before a remount now omits the marker itself.

### Later changes

A second model, which wrote neither, reviewed these two.

| test | change | verdict |
|---|---|---|
| `TestListingWithACorruptCommitIgnoresOtherPushes` | Runs without hedges. | Right. It counts reads of `format` as passes, and a hedge is no pass. A mutant that repeats the listing without a lost entry still fails it, with 10 passes. |
| The HTTP servers of `remotetest` and of the scripts | A bound socket reserves each port. | Right on Linux. A stopped server still refuses connections, and none of 20,000 binds to port 0 got one of 100 reserved ports. Other systems were only compiled. |

`TestFastSyncReplacesASlowHolderOfTheCatchUpLease` became the expected failure of KB26 when that fix was undone (TQ3). That change had no review.

## Claims that no fix exists

A claim holds if two histories need different answers, and give a client the same replies or bytes.

| claim | verdict | reason |
|---|---|---|
| KB14 | Costly, not impossible. | A new format can fix it, as its page says. Equal replies are shown only for a dead writer. In the expected failure the writer lives, and can see that another entry separates its copies. |
| KB15 | Holds while rollbacks truncate. | Neither client can see a restore that follows its last read. |
| KB17 | Holds. | A finished and a paused writer leave the same file. |
| KB19 | Holds for this format. | The test compares the bytes. A third record would detect the loss of these two files, at one more fsync. No format detects a restore of every file. |
| LIM7, LIM12 | Choices. | The replies are equal, but refusing is safe in both histories. Both follow from pushing to one server while the other is down. |
| LIM9 | Costly, not impossible. | Its page names a fix. In the expected failure the pushing clone made the push of both branches, so it could know. |
| D6, a fetch without write access | Holds. | It cannot tell whether the last entry is durable. |
| D6, a lost disk | Holds for the first fetch only. | That fetch must store the tag, since 0.3 can complete a partial push. The second fetch sees two commits, and could keep its tag and fail. Moving it is a choice. |
| H1, and the limit on delays | Costly, not impossible. | The records are equal, but exit 2 is right for both histories. An entry that its writer has not confirmed could be ambiguous until the next one. Healing could copy the delay marker. |
| KB9 | Holds. | A lab and a thief with its key send the same bytes. |
| TO1 | Not impossible. | Epochs that cannot repeat would fix it, at the cost of a format change. It loses no data. |
| Limits: a commit or entry that every server loses | Holds. | No server has the bytes. |
| Limits: a fault after a push's last read; a restored server that looks current; a copy at the same address; a remount | Holds. | No reply differs. |
| Limits: a new tag needs the first server; a repair writes to the intact server | Holds. | A client cannot tell a server that is down from one that others still reach. |
| Limits: a full disk; a wrong clock that no other contradicts | Holds. | The write is refused, and no reply has the true time. |
| Limits: read-back, deltas, truncation, pushes to one server | Choices, and stated as such. | |

The bugs' pages and docs/guarantees.md now follow these verdicts.

## Expected failures

Each of the 25 tests of that commit failed for its stated reason in 10 of 10 runs. Only KB25 compares a measurement that varies: 58,783 to 76,554 bytes,
against a limit of 20,480. The reasons of KB14 and KB15 are only "the remote has problems", so each also ran without its last fault, and then
had none. TO1 passes without the lost epochs.
