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

## From 82d26e2 to 60a365c

Another model, which wrote none of these changes, read the diff of every existing test. "Caught" means that the test fails on that mutant of
the product. The other verdicts are by reading. This reviewer's own changes to tests had no second reader.

| test | change | verdict |
|---|---|---|
| sim `repairInClones` | Repeats each failed repair. | Needed, but weaker: a failed repetition could lead to `--accept-loss` after a successful repair. It no longer can. Seeds 0:2400 and 822279 pass. |
| `TestKilledOverlappingExportUndoesNoRevert` | Its export now holds a lock. | Weaker: that export was paused, not killed. It now has both cases. |
| `TestNewURLsAreAcceptedInEitherOrder` | Accepts swapped URLs (TQ5). | Intended, but it missed a mutant that takes the first URL for the first server, and so publishes a tag on the second. A new test catches that, and another gives two URLs of one server. |
| The script of UO3 | Two Go tests follow the new steps. | Needed, but weaker: no clone had fetched the forged commit. One now has, and its results move to its replacement. The product still pushes that commit back from a clone that is kept. |
| The tests of TS6 | Check values, and that the pack is unchanged. | Right, as the lock and the append are gone. Caught: no read of the copy, only its first file, committed bytes from the copy. |
| The test of TS4 | Requires no copy only on a full disk. | Weaker, with need (TR1): a healed pair still gets a third copy, of up to 1 GiB a run. Caught: no deletion. |
| `TestLeaderSplitsNoPushByMergingAnOffer` | Reaches the offer. | Stricter. Caught: no check before an offer. |
| Counts of fsyncs and appends; `TestLostReplyOnALinkThatStaysDownIsUnknown` | Include the receipt (H1). | Right. Each still expects one exact result. The count of fsyncs caught an omitted receipt. |
| sim mutation "trust the refs of an earlier epoch" | Runs on a directed schedule. | Right. The checker is the same, and CI also runs that schedule without the mutation. |
| sim `repairManually`, `checkAcceptedLoss` | No maintenance step; more checks. | Stricter. |
| The brute-force model of merges | One more conflict (MR2). | Right. Caught: that conflict omitted. |
| `TestConflictedSyncKeepsCommitMadeOnItsMerge` | Exit 1, and then 4 (UF4). | Right. Caught: the old exit code. |
| Restored manifests, `TestFetchRestoresCommitsThatOnlyTheCommitGraphLists` | Also restore the commit marker. | Right. Two tests cover the old fault, and caught an unchecked marker. |
| Random damage in `repair_test.go` and `healing_test.go` | Skips directories. | Right. They could never edit one, and every file remains a candidate. |
| `timeMutex`, `appendMutex`, the warning handler of `timeline` | Remove races of the fixtures. | Right. Workloads and assertions are the same. |
| Four tests after an accepted loss | A branch moves back, a lost head is kept or recovered, a lost value exits 8. | Right. Each states the exact new result. |
| Provisional tags (D6) | A fetch fails instead of moving the tag. | Stricter. |
| `TestFileEditedBetweenOverlappingExportsUndoesNoRevert`, `commit_owners.txtar`, "header completed" | The exact merged value; a named owner; another reason for the conflict. | Right. |
| Expected failures that became tests | | Right. They keep their workloads, except TA3's control and TS1's manual repair, which are no longer needed. |

### Claims

| claim | verdict | reason |
|---|---|---|
| KB6, KB7, KB36 | Holds. | The three tables are equal, and one history is promised a merge. |
| TF8 | Holds. | The files are equal, and the import takes the safe answer. |
| UO7 | Holds for a client without earlier state. | Leaving service is the safe answer. No test compares the files of the two histories. |
| TO1 | Holds for a lab that has stored nothing about markers. | The flag is the safe answer. |
| UF5 | Holds while an export replaces files atomically, and deletes the old ones. | The exception is macOS, whose exchange is unused. Exports now keep that file where they can; the rest stays a known issue. |
| KB18 | Holds for a second clone until the next pull. | After that pull, and for the deleted key, the history has the evidence: costly, not impossible. |
| H1 | A choice. | Exit 2 is safe in both histories, but would end most dates of earlier releases. |
| TW5, UW2 | Costly, not impossible. | Keeping the file, or a conflict, is safe in both histories. Labs would need `--force`. |
| TN5 | Costly, not impossible. | Refusing is safe in both histories, and `revert` does. |
| MR4 | Not impossible. | The history differs, and the conflict that was tried reports it. |
| KB23 | Holds only for `remote status` during the push. | Its page names an untried fix for the time after that. |
| KB14, TS5 | Costly, not impossible, as their pages say. | |
| GR1, GR2, UP5, TA6, KB25, KB27, KB33, KB39 | No such claim. | TA6 has since got a bound on its restarts, and KB39 is fixed. |

docs/guarantees.md has not changed.

### Expected failures and timing

Each of the README's 31 tests exists, and failed for its stated reason in 10 of 10 runs with `-cpu 2`. Those of TN5 and of UF5's rename would also
have passed without a merged commit or a write, and now check that.

The tests that were added outside the simulation passed 6 of 6 runs with `-cpu 2` on a loaded machine. Those that measure time use a simulated clock.
The older `TestCloneFromARestoredServerCostsNoMore` failed once, on an unrelated mutant, and its message was not kept. It compares counts of requests on the real
clock, where a read that takes 120 ms is hedged. It now runs without hedges.

## From 60a365c to a6c8294

Another model, which wrote none of these changes, read the diff of every existing test. "Caught" means that the test fails on that mutant of
the product. The other verdicts are by reading. A third model read this reviewer's changes to the comparison of two clones, to imports and to the test of a short pack.
The others only add to tests, and had no second reader.

| test | change | verdict |
|---|---|---|
| sim `checkAcceptedLoss` | Follows chains of deltas in any order. | Right. Seed 3000000721881 is no loss by the product. At b68a56b, a separate search decoded records at every offset of every data file before the repair. The one missing object was already undecodable: three deltas lead from it to a destroyed record. |
| sim `checkSalvage` | Models the commits of `--accept-loss`. | Right. The old model expected the parent's values. Each changed key now has one expected value. It does not require that every intact value is kept. |
| sim `acceptReusedTags` | Accepts one exit 3 of a fetch. | Weaker, with need: the manual promises it. A saved tag, or any other line in the error, still fails. |
| sim auditor | Takes a delta's base from a client. | Right. Every committed delta is still hashed, and a ref still needs the base on its server. |
| sim `repairInClones` (89c88b9), and the tests of f50ad53 | The previous reviewer's changes. | Stricter. |
| `TestCloneFromARestoredServerCostsNoMore` | Discounts retries. | Needed, as a hedge depends on the real clock. But it still failed in 1 of 15 runs; see below. |
| Six tests with a partial tag (LIM7) | The second server fails after the comparison. | Needed, as the old fault now creates no tag. The assertions are the same. Caught: a tag on the second server alone. |
| The test of TA6 | The limit on pieces must hold. | Stricter. Only the push's error is still an expected failure. |
| The tests of UP5, and of TN5 with a shared author | Their fixes were undone. | Each is an expected failure again, with the same fault. |
| `TestRollbackKeepsTheUncommittedBytesBehindAShortPack` | Requires the report of the loss instead of the flag (WP2). | Needed, but it also replaced maintenance by a `repair`, without need. Maintenance alone must heal again. |
| sim `checkAcceptedLoss`, `checkWorkOnIncompleteCommits` | Also destroys adjacent records, and continues old branches. | Stricter, but the new random draw changes each seed's later events. CI's 200 seeds also pass without that draw. |
| The long outage in `diverged_groups_test.go` | Two records of 17 MB instead of one of 35 MB. | Right. Each exceeds the search of 8 MiB. |
| The expected failure of TS5 | Reads the records instead of pushing. | Right. This release now refuses that push, which has its own test. The condition is a model of the earlier releases. |
| `TestRestoredBackupOfRelease03UndoesNoRevert` | Shares its fixture with UW2. | Weaker: it passed without the check of file times. It now dates its commits after the copy, and catches that. |
| `convertToRelease03` | Adds the store's ID. | Needed, as the result would depend on birth times. Three tests remove that ID. |
| The tests of KB18, KB23, KB39, SM5, TW5, UG20 and UW2 | Expected failures became tests. | Right. They keep their cases or add some. |
| The test of MR4 | Moved from the rule to the merge. | Weaker: an import uses the rule alone, and still dropped the move. That is fixed, with a test. |
| `TestListingWithACorruptCommitIgnoresOtherPushes` | A simulated clock, with hedges again. | Right. Caught: a repetition without a lost entry, with 10 passes. |
| `linkTransport` | Dates the claims of the catch-up lease by the simulated clock. | Right. The same three tests as before catch a lease that always expires. |
| sim mutation "never clear a loss" | A unique anchor. | Right. Its second seed catches it. |
| `gap_status_test.go` | Two more tests. | The existing one is unchanged. |
| The test of TR7 | | It passed without its fix, since no clone had seen the discarded head. One now has. Caught: `IsDiscarded` always false. |
| "sync of a child" (UG5) | | It passed without its fix, since the sync replaced the recorded head. A second branch now keeps that. Caught: a recorded head is trusted. |

`TestCloneFromARestoredServerCostsNoMore` took the order of its pushes from the iteration of a map. One request reads two adjacent pushes, unless a repair has
copied them to different packs, so a restored server can cost one more request: 55 against 54 in 12 of 40 runs with the worst order tried. No promise covers that. The order
is now fixed, with no adjacent pushes of the cloned branch. The assertion is the same, and had no margin in 18 of 40 runs.

An import compares birth times with the clock (KB18). With an hour added to that comparison, only the test that waits for a later birth time fails
among the scripts and the API's tests of files.

A second reader accepted this reviewer's changes to the tests of TR7, UG5 and the restored backup of 0.3, which only add to them, and to that of a lost delta base,
which needs format 2. That reader also accepted the new anchor of the mutation "accepted loss: discard the descendants", whose effect the fix of GP6 had undone.

Two more tests failed once each on a loaded machine. A second reader accepted both corrections. `TestWriteBackUsesAPackOfItsOwn` counted one slice twice, because two entries named it, and now counts
distinct slices. `ReplaceDisk` failed because `reserve` appeared during its copy, presumably by an unfinished write, and now starts again.

## From 86d6ed6 to 96c288a

Another model, which wrote none of these changes, read the diff of every existing test, fixture and checker. "Caught" means that the test fails on that
mutant of the product. The other verdicts are by reading.

| test | change | verdict |
|---|---|---|
| sim `checkRecovery` (f9ddca5) | Maintenance by release 0.1 may meet a fence. | Right. Only that release's refusal of a fenced server is excused, once, as for its sync. The command must then succeed. Schedules that passed run the same statements. |
| sim `remountDisk` | A new clone must verify through the entry copies. The zeros then count as a loss, also for an append of several entries. | Stricter for the first part, but weaker for the second: 6 of 1,000 schedules gained a repair and the exemptions of a loss. It was also still wrong, and is replaced; see below. |
| sim allowances for tags, bit rot, groups and probes | [Narrowed](allowances.md). | Stricter. The new `lostTags` excuses only a name for which the fetch has exited 3, and that error has its own check. |
| History checker | Checks both halves of a push, also during a loss; exit 8 only for a server in use. | Stricter. Each new exemption lies within an old one, or within a new check. |
| `ListDistinctSlices` | Replaces two copies of that logic, and `ListSlices` in one test. | Right. The assertions are the same. |
| The tests of WR3 and WC3 | Expected failures became tests. | Stricter. They keep their faults and add cases. WR3 now uses a bounded step of maintenance, which makes the same admission. |
| The tests of WM3, WM9, WM10 and MR8 | Expected failures now require a conflict. | Right. Their merged values were the bugs. Each keeps its edits, and has a control that must merge. Each bug has a new expected failure. |
| The test of WM6 | Requires a conflict, where any result without converted line endings would have passed. | Stricter. |
| `TestMergeableEntriesAfterAGap` | A later push no longer hides two offers (XR1). | Right. It still expects one exact list, with that push first. |
| The tests of PR4 and of TA7's segments | Their fixes were undone. | PR4 is an expected failure with the same fault. The other test is deleted with its fix, and TA7 keeps its expected failure. |
| The test of XC2 | Split in two, with checkpoints. | Stricter. It keeps its four cases, and checks the message. |
| Two cases of `TestUnionMergesAppendsThatResembleFieldsOrHeadings` | They merged, and are now the expected failure of XN3. | Weaker, with need: their fix gave the wrong values of XT1. The texts are the same, and a clean merge must still keep both appends. No other passing merge became a conflict in a test. |
| `EditFile` | Writes in place, without emptying the file first. | Right. It leaves the same bytes. The empty file in between was a second fault that no test intended. |
| The test of XS5 | An expected failure became a test. | Right. The fault is the same, and `main` must have the saved value. |
| `newGroupClone` | Shares a clone that is open (XT3). | Stricter. |
| `losePulledPush`; the tests of `filetree`, of a lost header and of an ACL | Split fixtures; new signatures. | Right. |

On the unchanged tests of 8882184, seeds 1000000000611 and 1000000000686 failed with a leftover. In both, a seal voided the repetition of the failed append, so only its
entry copy committed the slice. The product kept the slice, and the check, which replayed the zeros, expected a rollback. Now clients read the zeros while the auditor
keeps the original bytes, so every check stays on, and the clones must sync before any repair. The first 2,500 seeds pass, of which 239 need entry copies. Caught, by 17 of CI's
200 seeds: no copy is stored. This reviewer wrote that replacement, and a second reader accepted it.

### Claims

Each page has the reasons under "Review".

| claim | verdict |
|---|---|
| MR8 | Holds. |
| WM3, WM10 | Hold for their examples, not for every text that the checks miss. |
| UI1 | Holds if no client has reached the retired server before the restore. |
| TS5, XM6 | Costly, not impossible. |
| WM9, XL1, TN5 | Choices. A refusal is safe in both histories. |
| XS5, without a later entry | Holds for a clone that has not seen the saved head. |
| GR2, TA7, PR4, XC2, XN3, XT2 | No such claim. |
| PR6, XN6, GP12, XS3, XT8, the rest of GP11 | No such claim, and no fix was tried. |

## From 96c288a to dd58e91

A second reader accepted the changed tests, except that `TestWatcherRetriesOneLeftBranchForEachPartialSync` had to count two saved branches. It now does.

## From dd58e91 to d361ecb

Another model, which wrote none of these changes, read the diff of every existing test and fixture. The simulation and the history checker are unchanged.
The old tests of `internal/rules`, and each expected failure that changed, also ran on the code of 39c4a55. "Fixed" means that the old test then reported that its bug no longer fails.

| test | change | verdict |
|---|---|---|
| "one row" of `TestMergeRowsWithoutUniqueKeys` | A cell is `8.5` instead of `8`. | Weaker, with need: the old table merged, and now conflicts (WM9). `TestDelimiterOrKeyShowsTwoColumnsOfIntegers` keeps integers, with a delimiter or a key. No other passing test of the rules fails. |
| The expected failures of XN6, XU6, GP11, GP12, XV1 and XV4 | They became tests. | Right. Fixed. They keep their faults, and most add cases. |
| Those of WM9 and XT8, and the array of XT2 | Cases of other tests replace them. | Right. Fixed. XT8 accepts a conflict or the one right order. |
| That of PR6 | 16 seeds instead of up to 64, with pairs and later pushes. | Right. The old loop ended at seed 0, and a second iteration panics in `t.Parallel`. Its 64 seeds pass as subtests. |
| Those of PR5, XS5, XV2 and XM6 | The old case must pass, and another one is the expected failure. | Right. The old cases are fixed, and the README states the new ones. |
| That of XS3 | Shares a fixture, and models only an earlier release. | Right. The old test still fails for its reason. This release's token has two tests. |
| That of XT2 | A new case. | Right, but it records a regression: the fix of XT8 made those appends conflict. |
| `TestWatcherRetriesOneLeftBranchForEachPartialSync`, `TestDecimalCommasOfOneColumnConflict`, `TestSavedTagIsRestoredAfterBothServersAreReplacedInTurn`, `loseMergeWithItsHeader`, `readAfterLostRace` | More cases or assertions. | Stricter. |
| The expected failure of XT5; `setAccessControlList` | Extracted functions. | Right. The reason and the entries are the same. |

These tests were added in that range, and then changed. The verdicts are by reading.

| test | change | verdict |
|---|---|---|
| The test of YC3; three cases with quantities such as `4-20 mA` | Their fixes were undone. | Weaker, with need (YQ2, YN3). YC3 and the moved field are expected failures. The two settings only fall under that of WM3, which has another text. |
| Three tests of `tracking`, and those of unrecorded fsync failures | No background maintenance. | Accepted. `StartOnHTTP` and `RunOnLinks` run none either, and the faults and assertions are the same. None of them now covers a step that overlaps a change of URLs. |
| `TestFindingEndsAfterARestoreToAnEarlierEpochAndARepair` | A shared fixture, with one more push. | Right. The assertion is the same. |

`TestRepairFindsARetainedPushWhoseSliceTheCloneHasForgotten` failed in 8 of 12 runs, because the search took random bytes of a marker for the start of a header (YP6).
The product was corrected, and the test is unchanged.

## After release 0.4

A model that wrote none of the changes read the differences of the tests from c9f5b82 to 7348f2d, outside the packages of format 3. It ran the old workload or test on the new code where a row says so.
Of 1,858 test names of 0.4, 86 are gone. Each has a successor or a row below, and the package moves lost none.

| test | change | verdict |
|---|---|---|
| `TestLogMatchesGit` | Only distinct lines. | Weaker than the contract needs: nothing checked repeated lines. `TestLogKeepsTheRepeatedLinesOfGit` has the old workload again. 91 merges are clean, each with git's lines. |
| `TestLogKeepsEditsOfRandomSections` | Any conflict passed if an edit was equal. | Too wide. It now also needs another edit, as the manual says. |
| `TestLogKeepsEveryEdit` | Four merges became conflicts, and two have another order. | Right: each follows from the manual's table. No case is missing. Under `log`, one of two different moves is dropped, which 0.4 kept. That is documented. |
| `FuzzMerge` | Compares the records of a text, and not their order. | Weaker for `union`, whose order matters. Restored. |
| The two models whose rate of clean merges became `mayRecordsConflict` | Each conflict needs a cause. | Right. The checks of the results are the same. |
| The other tests of `union`, and the nine expected failures | A declaration. | Right. Some now require the exact merge. |
| `TestGoldenHashes`, `TestReleasedMergesKeepTheirBytes`, `TestDifferentMovesOfOneLineConflict` | Other inputs or digests. | Right. 3,000 results of 0.4 pin `union`. |
| The tests of GR1 and GR2 | Run in both versions. GR2 takes the newest value. | Right. The old policy remains, as a case that must conflict. |
| `TestRevertedRangeLeavesACommitWhosePushIsLost` | Reverts one commit of the uninvolved lab, instead of its range. | A documented refusal, but nothing asserted it. It is asserted now. |
| `TestExclusionRefusesACommitWhosePushIsLost`, the offline one, `TestExclusionRefusesAnUnfetchedPush`, `TestOwnerIsKnownAfterTheAcceptedLossOfAnotherBranchsHead` | Their controls need a fetch, or `ExcludeFetchedOnly`. | Weaker, by a documented contract. Every refusal remains, and one now covers a shared author. |
| `TestHeadThatMayHaveBeenSavedHasNoSavedRival` | Deleted. | Weaker: it was the unit test of an accepted loss, a fence and a missing receipt. Restored for `listRivals`. Six cases pass unchanged. Four need the recovered branch that a repair writes, and one a descendant. So if that branch's entry is lost too, a head that a repair has published can move to `recovered/`. |
| `TestExportKeepsImportThatRelease03Overwrote`, and `…AndCommitted` | Deleted. | Weaker: they guard an only copy, and the successor lacks a version that the record lists as committed. Restored as one test. |
| The other tests of the records of 0.3 | Deleted or combined. | Right, by a documented contract: no such record is trusted. |
| `TestUnattendedScriptCommitsAnIncompleteImport` | Deleted with the manual's script. | Weaker: that script must keep working. Restored with the script of 0.4. |
| `TestUnreadableTreeBeforeTheImportHidesNoRepeatedEdit` | Deleted with the search for repeated edits. | Weaker, by a contract that markers replace. A reverted value that `put KEY VALUE` or a clone of 0.4 had stored is now imported again, where 0.4 conflicted. |
| The tests of `put` over a staged import, and of birth times | Another directory overwrites the key, or the test is deleted. | Right: that `put` exits 2. |
| `TestFileExportedUnderAnotherPathIsNoEdit`; the models of files | One more import; a commit before `put`; fewer exemptions. | Right. |
| That of YH3 | Asserts the listing and a warning. | Right for a limit; see below. |
| `TestFetchOfATagFails…`, and three tests that add `Admit` | The old case is the fix of YL4; readmission is explicit. | Right. The refusal stays, for a tag of another remote. |
| The former expected failures of XS5, YG5, YQ5, YP5, YQ4, YL4, YN2 and YN8 | Regular tests. | Right, with the same faults. |
| Tests without the stub of `StartUpkeep`; the read-back limit in format 1; the probe's sync | More coverage, or one more sync. | Stricter, or right. |
| `TestMatchAgreesWithRegexp`, the simulator's setup, the sharding, and fixtures that only compile | Moved or adapted. | Right. No seed or limit changed. |

From 7348f2d to 066d768, by reading:

| test | change | verdict |
|---|---|---|
| The simulation's harness | The checks of formats 1 and 2 moved behind a layout. | Right. Each check, range of seeds and required event remains. The new allowances need a failed fsync that only format 3 draws. Traces were not compared. |
| The recovery tests of `tracking`; the simulation's `findHalfGroup` | Check the heads, and atomic entries only in formats 1 and 2. | Stricter for those formats. In format 3, the refs of a push move separately by its contract. |

`TestNewURLMustHaveWhatTheOldOneHasAcknowledged` was replaced in a package of format 3, and was not reviewed.

The reviewer changed three tests too, which another model then checked. `TestTextsMergeAsUsersSaveThem` and three unreleased digests expect a line break that a merge used to remove.
The setup of `TestLastWriteOfAKeyWithTwoValuesSurvivesRegularBases` had a merge that lost a write (RA1). It now expects that conflict, and writes the old merge commit itself, with the same hash.

| test | what the second model ran | verdict |
|---|---|---|
| `TestLastWriteOfAKeyWithTwoValuesSurvivesRegularBases` | The test before and after 1d8ca57, printing the two heads of its last merge. | Right. Both hashes are equal, so the last assertion sees the same history. The old setup's merge had "ok", although commit 38 wrote "faulty" after every other write that it contains. |
| `TestReleasedMergesKeepTheirBytes` | All 6,000 merges before and after e02e9e4. | Right. The 3,000 of tables and JSON are equal. Each other difference is a final line break, or one of 46 new conflicts under `settings`. Release 0.4 has none of those three strategies. Its exemption for truncation is now narrower. |
| `TestTextsMergeAsUsersSaveThem` | By reading. | Right. It still expects exact bytes. The expectation changes only where the base and one side end with a line break, as docs/rules.md states. |

### Claims

A claim is accepted only if two histories that need different results cannot be told apart, and no safe answer is usable.

| id | verdict | reason |
|---|---|---|
| YH3 | Accepted | The two histories have the same commits. Listing the merge with a warning omits nothing, and a refusal would end `log --until` for good after one wrong clock. |
| KB7 | Accepted | The commits are equal. A conflict would not help, since a truncated file that only one side changed needs no merge, and refusing each deletion of last rows is unusable. |
| TF8 | Accepted | The files are equal. bkv already gives the safe answer, and `--append-only` supplies the fact. |
| KB17 | In part | A closed file has no writer to find, and any delay is too short for some pause. But Windows can report a writer that has the file open, so that case stays open. |
| KB6 | In part | Without a unique key, the conflict would hit any two edits of a row. For renumbering, a conflict is usable now that `stable_rows` turns it off, as it does for KB36. |
| LIM12 | In part | The push cannot be refused without refusing every push in an outage. With conflicting heads, healing must drop one, or keep a whole server out of service. But healing sees both heads, and can merge those that do not conflict. |
| UF5 | Not accepted | The export cannot see the write at that instant. But it can keep the replaced file until the next export, which can compare and report it. The note itself names an unused exchange on macOS. |
| XV5 | Not accepted | No two histories are given. bkv's own retries can use up the reserve, and nobody has ruled out a fence that needs no space. |
| KB27 | Not accepted | Its own note describes a fix, and format 3 writes fragments. |

## Selected changes up to 9021c7f

A model that wrote none of these changes reviewed them at 9021c7f.

| test | change | evidence | verdict |
|---|---|---|---|
| `TestResumedPushDoesNotFlagAServerForACorruptUnreferencedPart` (9021c7f) | One maintenance step precedes the final check for uncommitted bytes. | The old test fails with 2,374 bytes in a corrupt pack, of which 2,035 are committed. The new one passes. | Needed, and as strict as the manual. Release 0.4 already documents that a rollback keeps those bytes until a scrub. The push and `verify` precede the step, so the step cannot hide a flagged server. The final check is unchanged, and shows that the step removes the bytes. |
| `TestNewURLMustHaveWhatTheOldOneHasAcknowledged` (08b52ce) | Replaced by `TestWhatOneURLHasAcknowledgedIsNoLossAtAnother`. | The replacement passes. | Needed, and right. The old test contradicted docs/fetching.md of release 0.4. The replacement still expects `ErrServerLost`, for a rollback at the new URL, and checks that the new URL inherits no head. |
| `TestCostsDoNotFollowTheFleet`, an idle update of the indexes (9ed68c7) | The limit was 16 KiB, and is 10 KiB plus 32 bytes for each branch. | 13,494 bytes with 200 branches, and 77,204 with 3,000. | **Weaker.** The old limit found a cost that follows the fleet, and the new one permits that cost. Only `maxSliceLimit` bounds it, at about 220 KB for each server by calculation. The default size did not need the change. |
| The same test, a read in a clone that has fetched the burst (8bd131f) | The limit was twice the bytes of a read before the burst, about 41 KB, and is 64 KiB. | With the old limit, 10 of 10 runs pass, at 32,862 to 38,084 bytes. | **Weaker, and not needed at 9021c7f.** The commit does not mention the change. The margin of the old limit is small, but that limit should return. |
| `TestEveryFaultAtEveryRequest` (4d718e5) | By default, one scenario on a pair and a fixed eighth of the other cases. | One run with `-all-faults` passes in 46 s on 2 cores. | **Weaker, and not needed for correctness.** Neither CI nor the Makefile passes the flag, and the sample depends only on names, so the same cases never run. One pass of CI should run all cases. |
| `TestLongCatchUpDoesNotDelayTheOtherServer` (31419ad) | Expects `saved` and the head on both servers, instead of `partial` within 90 s. | It passes. | Right for the changed design, which has no limit on the copy. The result is checked more strictly, and the fault and the check after 10 s are unchanged. Nothing bounds the duration of the push now. |

### Ending a finding (2faf5b0)

By reading, the change adds no new way to end a finding that still holds. A later problem with an object, or an empty list of problems, no longer raises the epoch
that an earlier problem without an object needs. That earlier problem ends under the condition that would apply had the later one not been stored.
Each stored object is read again, the marker of an unrepaired loss still keeps the finding, and a new problem without an object or an overflow of the list resets the epoch.
`TestReportSchedules` passes. The change has no directed test, so only a seed's draws cover it.

One older gap remains, which was not reproduced: `checkRepaired` accepts a scrub pass that has begun in a later epoch, and does not read `IsComplete`.
After a quick repair or an upgrade, a routine pass that has not reached the corruption could thus end a finding without an object.

### Ports to format 3

By reading the diffs of the tests and fixtures, 54bf831, 448807f, 08b52ce, e0da748, f816d7c, 2adcb13, de8d2e7, e0ceb52, a45775c and 751a661 weaken no expectation of formats 1 and 2.
Each different expectation depends on format 3. Three setups differ in the older formats too:

- 751a661: two tests corrupt the pack of the head's upload, instead of the first file in `packs`.
- de8d2e7: one test empties a disk by `ReplaceDisk`.
- 08b52ce: `AppendDanglingHead` builds the same entry by `AppendUpdate`.

In format 3, `ExpectRepair` always admits, and so does a directed simulation after a loss. Those tests cannot notice a needless demand for `--admit`.

### Not reviewed

- Every change of a test after 066d768 that this section does not name, and every commit after 9021c7f.
- The product code of the ten ports, including `ChangeURLs` and `ReadSavedState` in 08b52ce.
- Whether the ports' expectations of format 3 are right, including the changed mutation in 751a661.
- The ported tests were not run, and traces of the simulation were not compared.
- `isDistinctFault` (3b546c1), which also omits cases of `TestEveryFaultAtEveryRequest`.
- Whether the limit of 8bd131f was needed at that commit, and whether `TestReportSchedules` fails without 2faf5b0.
- No mutation of the product was run against any of these tests.

The change of `TestLockOfACopiedClonePrecedesThePushesOfTheOtherCopy` was reviewed by reading, and accepted: a lock is created beside the appends, so a listing could miss it. As that review asked, only a lock whose creation succeeds counts.
The limit of `TestCostsDoNotFollowTheFleet` is restored, and CI runs every case of `TestEveryFaultAtEveryRequest`.

## The ports of push, reads, syncs, dates and the upgrade

A model that wrote none of these ports compared [push-and-upload.md](ported-tests/push-and-upload.md), [reads-and-syncs.md](ported-tests/reads-and-syncs.md),
[upgrade.md](ported-tests/upgrade.md) and [dates.md](ported-tests/dates.md) with the originals at d64f50f1 and c9f5b82. That model also wrote the fixes below, which nobody else has reviewed.
A script found a row or a test of the same name for every test of those old packages, except three that release 0.4 had and that earlier fixes had renamed. Names omit the prefix `Test`.

### Faults that the weaker tests had hidden

The fixture's repair had always passed `--admit`, which forgets every cached record and starts new epochs. Without that, three tests failed. One had replaced a server, and now says so. The other two are the first two rows.
Each test below failed before its fix.

| fault | test | fix |
|---|---|---|
| **A saved head was lost, and `verify` and `repair` exited 0.** A clone reads a record only behind its own last append, so the author never saw that its entry had been zeroed | `AuthorFindsAndRepairsItsZeroedLastEntry`, `RepairDoesNotPublishACancelledOfferWhoseEntryIsLost` | Both commands and the scrub read each such entry again. That is one read for each ref that the clone has appended to |
| A clone that could not record a failed fsync took a single server out of service after another clone's repair | `RepairSupersedesAnUnrecordedSyncFailure`. New: `OverlappingRepairDoesNotSupersedeAnUnrecordedSyncFailure` | The snapshot counts the start and the end of a full repair. A new epoch for each repair had broken the resumed hash. One count at the end would also end a failure during the repair |
| **A date gave a wrong head** after the upgrade of a pair whose loss only a superseded position showed | `LossBehindASupersededPositionIsAGap` | The upgrade takes that position for the marker of a restore. That alone did not suffice: a record's first move after a gap had claimed that the ref was absent before |
| `pull` missed an entry that the record included, if its writer was killed before the note. The glob of the clone had hidden the branch's name | `PullSeesTheEntryOfAKilledWriter` | An exact name is always read, beside the feeds |
| A sync starved behind pushes of several refs | `SyncOnASlowLinkEndsWhileAFastLabKeepsSyncing` | Each branch of a push yields, for one stat each |

### Rows that were marked as weaker

| test | verdict |
|---|---|
| `FetchPushesBackAHeadThatAPowerLossHasRemoved`, `FetchedTagSurvivesAPowerLoss`, and the unlisted `ConflictedSyncReportsAnEntryThatAReaderHasSeen` | **Weaker, and stays:** a glob shows a killed writer's unsaved entry only after the sweep's note. What a reader has seen is checked as strictly as before. A note before each entry would double the feeds, and would still miss a listing between the two. That was reasoned, and not built |
| `LazySyncDownloadsNothingForAServerThatFailedItsPull` | Accepted. A trailer has 20 bytes, and no object |
| `LazyHistoryTakesFewRequests` | **Weaker, and stays, with tighter limits.** The port had also dropped the plain fetch, which is back. That takes 47 requests for one push and 98 for 150, of which 32 read the feeds. A named fetch has the old limit of 32 up to 24 pushes. More commits in a header would cost every push bytes |
| `AnswersSurviveLossOfDerivedFilesAndUpkeepRestoresThem` | **Weaker, and stays:** a listing without a clone reads 9.2 KB instead of under 2 KiB. Its answers are checked as before |
| `RepeatedPushDetectsAPartThatALateAppendHasReplaced`, `UploadThatLinksToALostSliceIsACopyOnlyIfItsParentHasOne`, `UploadThatLinksToACorruptOneIndirectlyIsNoCopy`, `UploadThatResumedACorruptPartIsNoCopy` | Accepted: a saved push whose values a new clone verifies is better than the old refusal. All four now also need a plain repair in a lazy clone to succeed. The bare `ErrNoCopy` that one had shown there no longer occurs |
| `PushReadsBackTheUnsavedCommitsThatItSharesWithAnotherRef` | **Was vacuous:** it passed without any read-back, since the copy to the second server found the corruption. Two cases with a healed server now fail without it. The count is exactly 2 again, except for at most 4 where a lazy clone's early upload is wasted |
| `LostPartialPushReturnsWithItsTag` | Accepted. Both removed assertions are those of an atomic push |
| `RepairedShortPackIsALossOnlyIfItShrinksAgain` | Restored: the status must find the second loss, and does |
| `StatusCountsExactlyTheMissingBytes` | Accepted for the count, since only the lost header names the parts. The health is exact. **Weaker:** the status covers about 8,192 moves, and not every pack |
| `RepairSucceedsAfterASnapshotWithTheHighestEncodableCounter` | Accepted. It passes with a plain repair, and asserts its fault |
| `PushOfAHeadThatARepairDroppedIsRefused` | Restored: it corrupts the value again |
| `ConflictedSyncReportsAnOfferThatMayStillArrive` | Accepted. Its flaky version had pushed inside the author's entry, and edd299bb has returned to the original's hook. 360 of 360 runs passed |
| `LazyCloneBranchesOffAnOldCommitAfterALostRootNode` | **Was vacuous.** A side branch now bounds the upload behind the incomplete commit, and the test fails without the retry |
| `PausedUpgradeDoesNotHarmARemoteInUse` | As strict as its original. Both fetched before their check, which could have pushed a lost head back, so the check now comes first |
| `DelayedEntryGivesNoWrongHead` | **Weaker, and stays:** after a killed push, later dates are refused until a push to that branch or a step. No answer is wrong |
| `RestoreThatIsNoticedAfterTwoPushesIsAGap` | Accepted. Without its marker, the original fails in all four cases on the old protocol too |
| `upgrade`'s `DateGivesTheRightHeadOrARefusal` | Accepted, by reading: the differential test permits a wrong head only where release 0.4 gives one |
| `DateGivesTheRightHeadOrARefusal`, `RelativeDateNeedsAServersClock` | Accepted. They refuse more than the earlier format 3 did, and permit no wrong head |

### Other rows, by a diff with the original

| verdict | tests |
|---|---|
| The same fault, and as strict or stricter | `SyncMergesBranchesThatHaveDivergedTogether`, `HungWritesDoNotDelay…`, `PartialPushRestores…`, `PushAfterACorruptRead…`, `PushWritesNothingToAnotherRepository…`, `FailedSyncOf…` (five), `LossOfAPush…` (two), `WriteBack…` (two), `PushTakesThreeFsyncs…`, `PushIsNotSaved…` (two), `NewClientNotices…` (two), `OnlyRepairReturns…`, `CloneRecordsAFailedSync…`, `EarlierRepairDoesNotSupersede…`, `RecordOfAFeature…`, `PushEndsAlthoughNoConnectionOutlastsAnObject`, `LateSyncHides…`, `PushUsesShortPieces…`, `PushSendsACorruptRefusedUploadAgain`, `KilledPush…` (two), `UncommittedCopyIsNoBase`, `FirstSavedPushReadsBack…`, the three other cancellations, `PushIsRefusedAlthoughEachRead…`, `FailedReadLeavesNoPermanentGap…`, `OverloadDoesNotRaise…`, `StatusShowsAMissingCommit…`, `ZeroedPackIsReported…`, and every changed test of `tracking`, `lazy`, `branchsync` and `maintenance` |
| Another result, which is at least as safe | `SyncOfADivergedBranchDoesNotWait…`, `WaitForReplicationKeepsUsing…`, `FailedSyncOfAPackCostsOnlyASideFile`, `PushChecksItsUploadIfASnapshot…`, `PushThatSendsCommitsAgain…`, `PushOnALostTreeNode…`, `CloneWarnsOnlyOf…`, `ServerThatLeavesServiceDuringTheUpgrade…`. In `FetchPushesBackWhatEveryServerHasLost`, a restored single server now needs its repair, as a pair did |
| Narrower, as the subject is gone | `PushOfManyTagsIsSaved…`, `PushCopiesNoMissedMove…`, `PushContinuesAReplication…`, `PushWaitsForAServerThatReturns…`, `PushDuringAlternatingOutages…`, `RefusedPushSurvivesAFailedReadBack`, `BitRotInTheFormatFile…`, `VerifiedReadDistinguishes…`, `SizeIndependentFailure…`, `ResumedPushFailsIfAConcurrentRepair…`, `PushesStayCheap…`, `StateOfAServerIsEvidence…`, `DatesAreRightOrAmbiguousUnderRandomFaults` |
| A fixture replaces the old writer, and the properties are kept | `PausedOldPush…`, `PausedOldRepair…`, `UpgradeContinuesAfterAKill…`, `LateRequestOfAKilledUpgrade…`, `FullDiskLeaves…`, `RepeatedUpgradeWritesNoPackAgain`, `LostPackOfAnEarlierRun…`, `OldCloneSendsOnly…`, `IncompleteOrMismatchedURLs…`. No test in CI runs a real old program that reacts to the fence |
| **Weaker** | `ReplicationDoesNotDelayTheCommit…`: the healthy server has the commit within 10 s, but a push whose own branch has a backlog waits for the whole copy, where it was partial after 90 s. `SuccessivePushesShareOnePackAndOneLock` leaves a lock, for which nobody waits |

The drops were judged by their names and reasons, and each subject is gone. The ten earlier ports weaken no expectation beyond the rows above, by their diffs; one script now expects exit code 2 instead of 8 for a push to an empty directory.
`isDistinctFault` omits only faults of a read, or of a write that is no append.

### Mutations

| mutation of the product | tests that fail |
|---|---|
| no read-back of unsaved uploads | the four of damaged uploads, `FirstSavedPushReadsBack…`, and now `PushReadsBackTheUnsavedCommits…` |
| no check of trailers | `PushIsNotSavedOnTopOfItsOwnTruncatedPack`, `ShortPackGivesItsServerTheStaleFlag` |
| the status reads only the last move | both of its tests |
| no barrier behind a provisional tag; every cached entry is settled | `FetchedTagSurvivesAPowerLoss`; `FetchPushesBackAHead…` |
| a failed fsync is ignored; a sync cancels nothing; no witness; no gap in dates | 5, 6, 2 and 7 tests |
| a lost tag is not pushed back | `LostPartialPushReturnsWithItsTag` |
| the upgrade appends no fence | `PausedOldPush…`, `PausedOldRepair…` |
| the upgrade overwrites a move of format 3 | none, as the check of the snapshot stops it too. Without both, `PausedUpgrade…` |
| a push rewrites no known corruption | `PushAfterACorruptRead…`, `PushIsNotSavedUntil…`. The three tests of a write-back passed, since `FinishTransfer` rewrites it too. [They now fail](#fixes-that-no-test-forced) |

### Repeated runs

Repeated runs of these packages, several at once on three cores, found two faults of the product:

- `FaultOfAnyItemOnlyDelaysTheSyncs` hung. A mutex was held while the ancestry indexes were opened, and its waiters stopped the simulated clock.
- `ConcurrentUpgradesGiveOneRemote` failed once. The loser of a race for the store directory had left its own, and every later upgrade refused both.
  An upgrade now deletes such an empty directory (`EmptyStoreDirectoryOfARivalDoesNotStopTheUpgrade`).

### Not examined by that review

[The last section](#the-rest-of-the-ports-to-format-3) covers the plain ports, the replacements and the dropped tests.

- The rows that no table above names: most plain ports, the replacements in `commitlog`, `packstore`, `slice` and `oldformat`, the fuzz tests, the other replaced tests of dates, and the rows of `cli` and the root package.
- The bodies of the dropped tests, and the product code of the ten earlier ports.
- The items of the previous section that concern 8bd131f and `TestReportSchedules`.

## Selected changes from the switch to format 3 up to 42a704d

The verdicts follow from the diffs. Each run named here was made once, with `go test -overlay` where it needed an edit.

### Weaker

| change | what is lost | what would restore it |
|---|---|---|
| d2fb17e deletes `TestAdmissionAcceptsARenamedDirectoryBesideOneWithoutASnapshot`, and 882b7f6 deletes `TestPushReportsNoCorruptionOfACollectedUpload` | The regression tests of 1cc4194 and 1029229. Neither commit message mentions the deletion, and no test has either name now. Both pass on 42a704d | Restore both from those commits; `runOnFormat3` is now `runDirected` |
| `checkHeadAtDate` exempts a resent move (78c64bd) | The old check was wrong for an entry that a power loss had removed. But `isResent` does not test for a power loss, so it also exempts a durable entry that its push sends again | Require a power loss of that server between the two moves |
| The oracle of `two_values_test.go` (aef1902) | It replaces a comparison with deleted code, and is independent of the product. Its comment names one exception, for version 1. The code has a second: a last decision that is a resolution may be lost in any version. The count of exceptions has no limit, and neither has that of conflicts, each of which counts as a new last decision | Fail on a lost resolution, and bound both counts. The default seeds give no exception, and 895 and 49 conflicts |
| `TestLazyHistoryTakesFewRequests` (42a704d) | 76 for 150 pushes is accepted: this is a test of costs, and 74 was within the variation, whose cause is unknown. But the formula also raises the limits for 21 and 24 pushes from 32 to 33 and 34, without a measurement | Add the 2 only for 150 pushes. The test passes with that limit |

### Accepted

| change | reason |
|---|---|
| The model of a salvage (81428f8) | The old model rejected the discarded commit's own value. Only the writes that the model predicts for that commit stop being superseded, so any other value still fails |
| The mutation "ignore an unreadable object" (c8244af) | It changes no tested result: `TestNoValueIsFreedUnlessEveryServerReturnsIt` also passes with it. "Evict without a read-back" still triggers the same check. Neither test covers the filter in `verifyBatches` by itself |
| `TestConcurrentUpkeepWithFaults` (8a67157) | The comparison is deleted from the product. Every entry is found with its location, and the exact count excludes any other entry |
| `TestCorruptionOfOldEntriesOnBothServersStopsNoPush` (a164ff8) | The fault and the saved push are unchanged. The old test passed after two steps because `verify` did not see the damage. The added push after the scrub is unnecessary: the test passes without it |
| `Admit` in `TestRefilledServerHasTheMarkerOfAnAcceptedLoss/disk` and `TestPushesAfterAURLChangeDoNotKeepReading…` (2f06fdc) | A replaced disk needs `repair --admit`, as docs/backups.md says. The assertions are unchanged, and the case `packs` passes no `Admit` |
| The byte limit of `TestLookupCost` | An entry has 31 bytes instead of 24. The limit is 3% above the size of all entries, where it was 7%. The limits of requests and round trips are unchanged |
| The deleted `TestOnlyASlowSyncAmongManyOthersCausesAPause` (8a89e97) | It tested only `getOverloadPauseLimit`, which is deleted too |
| `TestRepairOfGeneratedRacesKeepsSavedHeads` (982fe22) | The seeds, faults, options and assertions are the same. Only the clock differs |
| The ancestry tests (a0721ed) | At most 5 old commits may be stored, where most of the history fitted the byte bound. The cases with `needsHistory` are the control. Bytes that are read and not stored have no bound in these tests |
| `nested_bases_test.go` (aef1902) | The comparison with conflicting rules no longer exempts conflicts; its reference is now the merge without an index of writes, as the shortcuts are deleted. The brute-force comparison remains. Merge 43 with 38 must give the last write instead of a conflict, and GR1 and GR2 are assertions. `addReleasedMerge` builds the old histories without the product's merge |

### Not examined

- The product code of these commits, except `verifyBatches`, and the other tests that they change, such as the model of version 2.
- The other changed mutation of c8244af, and any mutation of the product against the new checks of dates, salvages and merges.
- The 60 runs of `TestLazyHistoryTakesFewRequests`, and whether watchers under overload need a pause in format 3.

The two deleted tests are restored, the oracle of last writes has lost its second exception and bounds its counts, and only the limit for 150 pushes is raised. The exemption of the date check now needs a power loss between the two moves.

## The rest of the ports to format 3

A model that wrote none of the ports or of the earlier reviews' fixes compared c9f5b82 with 8de51d55. Its own fixes and tests, which this section lists, have had no second reader. Names omit `Test`.

### Method

| set | what was done |
|---|---|
| 1,520 tests of release 0.4 that have kept their names | A script compared the bodies without messages and renamed fixtures. 1,047 are equal, and 8 only gained lines. The other 465 differences were read, except the last few of `worktree`, as were those of the shared fixtures that have kept their names |
| 332 names of release 0.4 that are gone | 237 have a row in a porting table or above. Each old body was read, beside its replacement where the row names at most two. The other 95 are almost all tests of rules, imports and merges, which earlier sections cover, and former expected failures under new names |
| names that a later commit has removed | A script listed them from the history. Each has a successor in the same commit or a row, except `CloneAfterTheAcceptedLossOfAResentCommit`, which is back. It still passes without the fix that it was written for |
| faults that are never injected | An overlay put a probe into each of 3,734 closures, loops and conditional blocks of the tests of 18 packages, and one run listed those that never execute. In `sim` it covered the directed tests' own bodies |

**The probes found what reading could not:** a vacuous test is often unchanged, and only a file name or a request has changed under it. `EditFiles` and `RestoreFiles` now fail without a match.

### Faults of the product

Each test failed before its fix.

| fault | found by | test |
|---|---|---|
| **A failed fsync was forgotten, and its server stayed in service.** An append of round trip 1 precedes the snapshot, so the finding took the clone's older epoch and repair count. Any repair that the clone had not seen then ended it | reading 1dd3781e. The existing test let the same clone run the earlier repair | `RepairThatTheCloneHasNotSeenDoesNotSupersedeALaterSyncFailure` |
| **A clone accepted a wrong repository** after one `remote copy` with a wrong source, and a later `--replace` ([remote-copy.md](remote-copy.md)) | reading | `CopyOfAnUnrelatedRemoteIsRefusedAndItsClonesAcceptNoSuccessor` |
| An entry of a newly required feature was reported as corruption | a case that the replacement of `UndecodableDataIsCorruptOnlyWithoutAnUnknownFeature` had dropped | `EntryOfAFeatureThatIsAddedDuringAFetchIsNoCorruption` |
| A push with about nine collected uploads ran out of restarts, in 8 of 10 runs | forcing the fix below | `PushWithoutARestartLeftReportsNoCorruptionOfACollectedUpload` |

A failed fsync now belongs to the last snapshot that its command reads. If the command reads none, the next one counts, so a repair in between must be repeated. Always waiting for a later snapshot would have required that after every failed link. 300 new seeds of failed fsyncs passed.

No way was found in which `--replace` loses a head. `remote_replace_test.go` tries nine first commands on a rebuilt pair, each server down during the copy, lost notes, the old URLs again, and a restored source.

### Weaker, and now restored

All pass, so they hid no fault.

| test | what was lost |
|---|---|
| `SavedTagIsRestoredAfterItsStateFilesAreTorn` | **Vacuous:** the files had another name, and the clone was in memory, as in release 0.4. It now fails if the synced copy is ignored |
| `CorruptSlicesAreTakenFromThePeer`, `CorruptTableIsRebuiltFromTheRecords` | **Vacuous:** their patterns selected packs of format 3, before the upgrade |
| `PushEndsIfTheLastBytesOfEachConnectionArriveLate` | **Vacuous:** the bytes waited for a second append to the file, which format 3 never sends |
| `OneSyncCopiesTheCommitsOfAnOutage` | **Vacuous:** it counted appends, and copies are side files. It also looked for the old lease |
| `PowerLossBetweenTwoUnsyncedEntriesIsNoLoss` | **Vacuous:** it zeroed nothing, since the second writer syncs the first entry. It now asserts that |
| `RepairedServerStaysInServiceWithoutItsDerivedFiles` | the push between the restore and the late entry |
| `ReplicationCopiesNoDamagedUpload` | that the quick repair fails |
| `RetriedCopyDoesNotTakeTheSpaceOfTheReserve` | the killed first copy |
| `AuthorRestoresACorruptPartialPushOfTwoBranches` | the repair in a clone without the value. That now succeeds, since a step removes an unsaved head |
| `CorruptionOfOldEntriesOnBothServersStopsNoPush` | It had gained a push that could heal the record |
| dropped: `EpochIsNotReusedIfTheOtherServerRefusedItsEntry`, `MaintenanceRecordsTheEpochOfAnInterruptedFence` | Their fault still exists: `PairHealsIfTheIntactServerHasRefusedASnapshotOfTheRepair` |
| dropped: `ReplayDoesNotCombineTwoDisksOfItsSource` | Likewise: `RepairCopiesNoRefusedHeadFromTwoDisksOfItsSource` |

The other dropped tests concern checkpoints, atomic pushes, markers, the lenient replay, earlier writers or deleted code. Three ports stay looser, without a wrong result: `RepeatedPushSucceedsIfARepairOverlapsIt` accepts any success,
`EntryBeforeARepairDoesNotCountAsSaved` accepts a failure although the head has arrived, and `NoReusePathExcusesAnObjectThatNoAncestorHas` tries one path instead of 2,000, as no check reads it. [The next review](#healing-and-membership-after-70e87758) made all three as strict, and they pass.

### Fixes that no test forced

Each test fails with that fix reverted.

| fix | test | why the earlier test passed |
|---|---|---|
| a push rewrites known corruption before its verdict | `PushWritesAgainWhatAReadFoundCorrupt`, `WriteBackLeaves…`, `WriteBackIsRepeated…` | `FinishTransfer` rewrites it again afterwards. They now require it before the witness, or a partial push |
| `FinishTransfer` rewrites it | `RefusedPushWritesAgainWhatAReadFoundCorrupt` | No test needed that path |
| a step syncs a killed healer's entry | `StepSyncsAnEqualHeadBeforeItsCursorPassesIt` | It deletes the cursors, which is probably why a later step copies again |
| a push continues on a stalled server | `PushSendsTheSkippedPartsToAStalledServerIfTheOtherFails` | The stall must last from its detection at 3 s until after the other's failure, and end before its own timeout, which another retry covers |
| a witnessed receipt behind torn appends | `ReaderOfOneURLAcceptsAReceiptBehindTornEntries` | There was none. Only the repetition of a partial push witnesses a receipt, and the torn bytes must be about as long as an entry |
| an expired upload is no corruption | `PushWithoutARestartLeft…` | Only a deletion before the last attempt shows it |

### The earlier reviewers' changes

The product code of 16f6a2a4, 1dd3781e, 6f761556, f752bd28, 4783d4c2, d3db1794 and a164ff8f was read, and gave the first fault above. A mutation removed each of six fixes, and its test failed: the cached entries, the earlier epoch,
the superseded position, the size of the reserve, the rival's directory and the named branch. The test changes of f519fd0d, 0a396e8e, 736e1402, 302c7f82, fba190bd, 0ebc0857, 1cb133b3, d64f50f1 and 8de51d55 are stricter, by reading.

The three test changes of f2e3cb51 have the limits of release 0.4 again, and are accepted. That commit made `WaitingSyncsDoNotTakeOverOnALinkThatTheyShareWithTheHolder` fail, until c930eac9 changed the product.

### Not examined

- Changes of tests after 8de51d55, except those of f2e3cb51.
- The scripts in `testdata`, the Python tests, the tests that are new in format 3 except by the probes, and the changes of test files in 8c702016 and a164ff8f except by their result against release 0.4.
- Renamed fixtures, the simulation's auditor and schedules, and the probes' results inside its fixtures. A probe shows that a fault is injected, and not that it is the intended one.
- The fix of an export in 3aed09b9, the code of the salvage, the product code of the ten earlier ports, and the items above that concern 8bd131f and `ReportSchedules`.
- A header, as opposed to an entry, that a new feature makes undecodable; `--replace` in a lazy clone, with a power loss, or on OpenSSH.

## Healing and membership after 70e87758

The verdicts are model-labelled, by a model that wrote none of the reviewed code. Its own fixes have had no second reader. It read the changes of `heal`, `replica`, `catchup`, `gc` and `loss`,
including the previous review's fixes, and tried each new capability as separate processes. Names omit `Test`.

### Faults of the product

| fault | found by | now | test |
|---|---|---|---|
| **`remote gc` deleted the last copy of saved pushes,** after a single server or both of a pair had lost one record. It checked only the newest witness, and after a repair nothing. Release 0.4 retained such packs | asking whether the collection on a full disk can delete a last copy | It checks every witness, and retains packs | `CollectionKeepsTheUploadOfALostRecord`, `…OfARecordFromAnEarlierEpoch` |
| **After a restore of every server in place, `BRANCH@{DATE}` gave an older head for the lost time.** No member had a stale reason, so the admission recorded an intact peer. That also allowed the collection on a full disk | reading the condition of that collection | The loss has no intact peer. A needless `--admit` thus refuses the dates since each branch's last push | `AdmissionAfterARestoreInPlaceRefusesTheLostDates` |
| `remote upgrade --delete-old-files` deleted the packs that release 0.4 had retained | looking for the same kind | It keeps them | `DeletionOfTheOldFilesKeepsARetainedPack` |
| A server never returned to service if the merge of its unsaved head exceeded 64 MiB. Every step and repair exited 2 | reading | The head stays under `recovered/` | Only by hand, with 130 tables of 0.8 MB: a test would need as much |
| Without a snapshot on a server or in the clone, `repair --admit` advised `repair --admit` | seeds 7000000500159 and 9000000803018. The simulated operator did pass the option, and the clones had lost their state in a power loss. So the product was wrong | `format` identifies the remote | `AdmissionNeedsNoSnapshot` |
| [KB15](bugs/bug-KB15-truncate-after-restore.md) | | fixed, up to a limit | `TruncateFromBeforeARestoreCutsNoPausedPush` |

Three facts can show that an unreached pack was once saved, and none suffices alone. A witness counts only in its epoch, and an upgrade writes none. The object index lags, and a backup omits it. A loss in the snapshot exists
only once somebody has noticed it. A record that vanishes unnoticed, from an earlier epoch and without an index, still looks like an abandoned upload. Retaining for good needs an override, which is `--include-retained`.

### The return to service

Two OpenSSH servers had pushes of up to 5.5 MB. One was restored, with or without a rename, and sometimes with one newer directory. Random files of the backup were short, zeroed, overwritten or missing.
The healer was killed as soon as the snapshot showed the new epoch, and the other server was deleted. A new clone then compared every saved value, and verified the server.

| runs | result |
|---|---|
| 90 | No loss. In 2, zeroed old entries left the reflog shorter, since a record gets no entry back |
| 50, also with side files, range files and offers, and a damaged `state` | No loss. 3 had a shorter reflog |
| 4 with 70e87758, as the control | 1 loss |

Every store was below 128 MiB, so all of it was hashed.

### The merge of an unsaved head

The healer's merge had the hash of a lab's own merge of both heads, with either server restored. A conflict changed nothing, and a refused push stayed unpublished. The head is proven: it is a move that the window rule has accepted,
and its closure is hashed first. Its author has been told at most that the push is partial, and a later `sync` would publish the same merge.

### Changed tests

| test | verdict |
|---|---|
| `FetchPushesBackWhatEveryServerHasLost` | Equal to that of release 0.4 |
| `runReturnSchedule` | Its loss is now a parameter, and the old seeds get the same ones |
| `SavedHeadReplacesADivergedOneOnAStaleServer`, `HeadThatOnlyAStaleMemberHas`, and the former expected failures of ZS1, UG22 and LIM12 | Accepted. Heads that merge no longer reach the replacement, so the first needs a conflict, and the merged case asserts the hash |
| `IdleStepAndHealingCostNoMoreInALargerStore` | Accepted, as a test of costs with unchanged bounds. It now scales the hash before a return down to its store, and excludes the scrub from the outage. With the defaults, that store is hashed whole. The idle step is still measured with the scrub |
| `RepeatedCopyCostsOnlyWhatIsNew` | Accepted. The added run takes the scrub, and asserts that nothing is new |
| `ScrubOfACopyKeepsItsDailyLimit` | Its bound of 2.5 times the limit is loose, but still fails a pass over the whole copy, which is 4 times the limit |
| `checkMaintenanceAlone` | Stricter. It requires nothing while the status reports missing commits |
| `AdviceExcludesTheLabThatHasALostPush` (28270db8) | Accepted. A background step could copy the partial push, so that the loss did not happen. The assertion is unchanged, and 150 runs pass |
| `AuthorRestoresACorruptPartialPushOfTwoBranches` | Accepted. The head was never saved and has been removed, so that repair has nothing to report. The author must still restore it |

### The rows that are weaker than release 0.4

| row | result |
|---|---|
| A single server is restored in place | Deleted. With 0.4, the lazy clone also exits 8, and the author also needs a `repair`. Until then 0.4 gives new clones the old head, with exit code 0 |
| A vanished pack; the status beyond 8,192 pushes | They stay, by the manual of 0.4, whose checkpoint had every pack's length. The catalog could replace that, but it grows with the history, and names lost slices after a restore |
| An earlier entry that one server loses | New, from the runs above. The program of 0.4 still gave that date after both repairs. A record has ascending sequences, so a fix needs a change of the format |
| The hash before a return; an abandoned push | They stay. The first is the price of a return within a minute, and the second of invariant I2 |

### Not examined

The changes of `merge`, `ancestry` and the dates; the reads of one slice from both servers; a return of a store above 128 MiB on real servers; the collection on a disk that is really full.

## Fewer SFTP requests, windows for each server, and the deletions up to 7bad97b

A model that wrote none of these changes read them against section 1 of the design and the specification. The verdicts are model-labelled.
**No loss and no wrong answer was found.** One promise of the manual was false, and is fixed.

### Changed and deleted tests

| test | verdict |
|---|---|
| `AdviceExcludesTheLabThatHasALostPush` | The test was wrong, and is as strict. Its earlier text equals that of 0.4, and failed 8 of 30 runs, each time because the second clone's push was refused. A clone that sees different heads on the servers requests a step, which had copied the partial push, so that refusal was right. The same push still fails the test unless the loss has happened. 30 of 30 runs pass |
| `ShiftOfEqualRowsNeverMovesAnEdit`, `RowInsertedAmongEqualRowsKeepsTheirEdits` | The limit is real. Both histories have the same three tables and need different results, so only a conflict could serve both, and that would refuse each appended default row. The programs of 0.4 and 7bad97b give the same table. The exemption covers only a side that begins with the whole base |
| `SegmentsVisitTheObjectsOfTheWholeWalk` | It tested only the deleted segments. The remaining tests cover 96% of `walkAdded` |
| `Transfer`, `BytesWorkloadMeasuresEachCase`, the run of `lazy` | They ran only deleted workloads. Their use of the product was incidental; its coverage was not compared |
| `PipelineContinuesAfterAnAbsentOptionalPathAndAppendsAgain`, `PipelineRepliesEndAtTheFirstFailure` | Each drops the size before an append, which the reply no longer has. The bytes or the size afterwards are still asserted |
| `PushTakesThreeFsyncsAndFewRequestsOfEachOpenSSHServer`, the simulation's `syncEntries` | Stricter. The simulated disk now syncs only the directories that a request names |
| `SizeIndependentFailureSuspendsTheInterruptionLimit` | Only new arguments |

`TestNoTypeHasOver100MethodsWithItsEmbeddedOnes` is new. With a limit of 85 it names 14 types; the largest have 99 methods.

### The product

| question | answer |
|---|---|
| Does a pipelined check count after a failed reply? | No. The replies are decoded in the order of the requests, and end at the first failure. Reads are regrouped only between two writes, and each checks its file's open. The repetition of a short read follows the whole batch |
| Is a new entry durable if the creator of its directory has died? | Yes. The syncs do not depend on the result of the mkdir: the file's directory and `heads/` or `packs/` are always synced, unless this connection has done so. The store directory is omitted only after an entry of a branch, whose author had an acknowledged append before it |
| Is the clone's latest entry still checked before it is replaced? | Yes, in the batch of the new entry. Without such a batch, `CheckLosses` starts the check |
| Can a queued write of one server count early? | No. Only a successful append or side file sets `Acknowledged`. An overtaken download stays unread, and is read from the other server |
| A hard quota | The refusal of ProFTPD precedes each write, and needs no probe |
| A replaced or restored disk | **It could go unprobed.** A clone remembers its probe by URL, so `repair --admit` from an older clone skipped it, and new clones no longer probe OpenSSH. Every admission now probes, before it publishes a snapshot. `TestAdmissionProbesANewDiskAtAProbedURL` failed before |
| A directory that is moved behind OpenSSH without an admission | No client probes it; in 0.4, only new clones did, while the others kept writing. A failed directory sync fails the push. An append that overwrites is not detected. The probe could not detect that of NFS either, since both its handles are on one host. This was reasoned, not run |

## The fixes of that review, up to 7d0c5357

A reviewer who wrote none of them read the diffs, and ran the two cases below. All verdicts are model-labelled.

| change | verdict |
|---|---|
| A side file after 45 s without progress (KB15) | Accepted. A pause after the last reply is harmless, as the slice is then complete. The progress is that of the whole client, so an append that stalls alone while other requests proceed is not covered; that case was not run |
| KB15's expected failure, renamed, with a writer whose other requests wait | Accepted. It still requires the failure and the repair. The waiting models a stopped process, and the new positive test shares it |
| `remote gc` retains packs after a lost record; `--include-retained` | Accepted. Only packs that no move reaches are deleted whole, so no later slice of a reached pack needs the retention |
| The simulation's `collectGarbage` with `IncludeRetained`; `checkCollection` | Accepted. Under faults it deletes what it deleted before, and the default runs in addition. No schedule runs the default during faults |
| Dates after an admission in place | Accepted. The change only refuses more dates |
| `--delete-old-files` | Accepted. The marker's name is that of release 0.4 |
| `--admit` without any snapshot | **One fault.** With one URL of a pair whose other server had its snapshot, it made a remote of one server. Every lab then failed with the advice to create a new pair, and kept that snapshot after the directory was removed. No data was lost. The admission cannot know of the other server, so the labs now name the cause and the remedy, which `TestAdmissionOfOneURLWithoutASnapshotCanBeUndone` follows |
| A merge above 64 MiB | Accepted, and now tested by `TestMemberReturnsIfTheMergeOfItsHeadExceedsASlice`, which fails without the fix. A few large values do not reach the limit, since their merges share chunks with the heads |

## The checks of the continuous run

A reviewer who wrote none of [these changes](format-3-seeds.md#continuous-run) read the diffs and the manual. All verdicts are model-labelled.

| change | does the manual allow it? | verdict |
|---|---|---|
| I9 runs two repairs after an interrupted one | No. Exit 0 means that no problem is left | **Restored**, and the repair is fixed |
| I3 accepts a late copy after a minute | Not in words. The product assumes a writeback within `replica.WritebackDelay`, which is two minutes | **Narrowed** to that constant. It also needs bit rot, a durable side file, and a visible intact copy. It does not check that the bit rot hit this side file, but an intact side file passes without it |
| The report check accepts an unsynced entry after a minute | Yes. `verify` exits 8 if no server has the head, and writes nothing, so it cannot sync the entry | **Narrowed** to the same constant. A model of writeback in the simulated disk would replace both exemptions |
| The gc check accepts an intact record in a slice with bit rot | Yes. `gc` promises to read and hash each freed object, not the rest of its slice | Accepted. The bytes must be durable, and in a reached slice's files. It could be narrower: it accepts the record at any offset of those files |
| The date and reflog checks exempt a vanished entry | Yes. The reflog lists the moves of a branch, and that move was never durable. The push was saved through a descendant | Accepted. It needs a later power loss, a server that has never lost data, and no entry with that head. It does not require the descendant, but the check of promise 1 does |
| The date check exempts a healer with two wrong clocks | Yes. A wrong clock that no other contradicts is a stated limit | Accepted. Copies of a move stay checked. As for an author, it skips every date of that branch, and counts two wrong clocks even if they disagree, which is wider than the limit. The clock schedules have one wrong clock and no exemption |
| `TestDateAfterAKilledPushIsAnswered` and `TestNextPushKeepsTheTimeOfAKilledPush` are replaced | Yes. The manual states the refusal, and lists it as weaker than release 0.4 | Accepted. They required an answer from a file time, which is wrong in the two histories of `TestFileTimeDoesNotDateAKilledPush`. The replacement requires the refusal and the answer after maintenance. Neither replacement requires the answer after the next push |

### A continued repair

A full repair continued the stored hash pass of an interrupted one, and so exited 0 beside bit rot in the part that had been hashed. The manual of release 0.4 promised
that a full repair reads everything, and that a copy continues. It promised no continued hash.

| option | result |
|---|---|
| Always begin a new pass | Right, but a repair that is always interrupted never reaches the last slices |
| Finish the stored pass, and then hash only what it had skipped | One pass in all, but the cursor needs an end, and its pending links belong to both parts. Not built |
| Finish the stored pass, and then run a whole one | **Chosen.** Under two passes after an interruption, and no cost otherwise |

A reconnect or a restart within one command continues that command's own pass. The first draft kept that state in the task, which each restart replaces; it is in the `Healer`.
A repair can now exit 0 only if one process lasts for a whole pass. `TestInterruptedHashContinuesWhereItStopped` had required the omission, as it limited the second repair to half of the store.
That limit now applies to the bytes beyond one whole pass, which must be more than zero. This change of a test has had no independent review.

### An entry without its slice

In seed 9700020020124, `remote gc` is incidental. The restored disk has the entry's base and lacks its slice, and the auditor exempts that only if the replaced disk had the slice.
With that one check disabled, the seed passes every other. Directed runs held the entry during such a restore:

| | the push continues | the push is killed |
|---|---|---|
| pair | partial; a fetch and a clone succeed | a fetch and a clone succeed |
| single server | unknown, and the server is out of service | `ls-remote` succeeds, and a clone fails with a missing object |

No push was reported as saved, since it reads the slice's trailer after its entry. A `repair` in another clone healed the pair, and named the missing commit on a single server.
A reader can see the incomplete head, so the row is under wrong results. An append cannot depend on another file, so a fix needs readers to check the slice of each unconfirmed head, or a barrier
after the upload, which costs a round trip. The rename of the restore procedure prevents the case. [Readers now check](unconfirmed-heads.md).

### An offer after an outage

The run of this review found three directed tests failing since 8fe194a3, among them `TestOneSyncCopiesTheCommitsOfAnOutage`: 16 syncs uploaded after an outage, against at most 2, and a large copy had no lease.
Since that commit a sync pulls first during an outage, but the first sync after it offered before its pull, and so uploaded to the lagging server. A clone with an unsaved push now pulls first. The tests are unchanged. The crowd was not timed again.

### A tag beside a server without its snapshot

`TestRestoredServerAcceptsNoTagBesideAnUnreadableServer` failed once in that run, and in 3 of 60 runs both with and without the changes above. The test is right: the first server had the new value, and the second the saved one.
The second server usually fails as a directory without a store. In 11 attempts of 80 runs it was instead stale, with an older `state`. `IsEveryServerCompared` counts a stale member as compared, so `compareTags` allowed
the tag without reading that member's record. Why only 3 of those runs failed was not examined. It has [since been fixed](unconfirmed-heads.md#a-tag-beside-a-stale-second-server).

## Offers before the pull, lazy merges and the overload of 3,000 labs

A model that wrote none of these changes read them, up to 736e0da6. The verdicts are model-labelled. **Two faults were found, and are fixed.** The reviewer's own fixes and checks had no second reader.

### The product

| change | verdict |
|---|---|
| Offers before the pull | Accepted. A receipt replaces a push only for the head that it names, in the current epochs. A moved-back branch has a new epoch, so its sync pulls first. A conflict after a saved offer exits 1, and so does not claim that nothing has changed. The seeds rarely make a crowd, so 1,200 schedules ran with every sync offering first, 700 of them with losses. None failed |
| A leader whose offer is a fast-forward | **A fault,** older than that change, which makes it common. The author checks its own slices, and the leader those that its merge links to. Without a merge nobody checked the head's slice, so a sync exited 0 beside a server that had lost it. A leader now always checks that trailer: `TestLeaderWithoutAMergeNoticesTheMissingSliceOfTheHead` |
| No tag whose name a stale second server has (a4b93501) | **Incomplete.** A failed read of that record counted as a free name, so the restored server still accepted the other value. The commit had no test that failed every time. `TestRestoredServerAcceptsNoTagThatAStaleServerMayHave` has both cases |
| The race for a store directory (736e0da6) | Accepted, by reading. A client can still select a directory whose creator is about to delete it, as before. The snapshot names one directory, so that can cost an admission, and no data |
| The forks of the ancestry index | Accepted, by reading. A child leaves its parent's chain only if that has a later commit, so the count of two children is right. The random histories compare the runs with a plain walk, with and without further descendants |
| The reference with the most ancestors; the larger prefetch | Accepted. The first is a function of the graph, and only selects candidates that are then decided exactly. The second only reads |
| The range read of a scan | Accepted. Each record is identified by its own hash, and a corrupt one is left to its lookup |
| `--exclude` on the recent history | No missed refusal was found, by reading: a missing edge only adds refusals. The reviewer overlooked a needless one, which f3bfb4e6 has fixed |
| `SignalQueueFull` | Accepted. It only delays a verdict. The price is that a firewall which passes only handshakes holds a push for 151 s, which a test states |
| No `SignalDelayed` | Accepted. `SignalUnacknowledged` keeps its number, so an older agent's signals keep their meaning. A socket is still reset on close once its data is overdue. One that is closed earlier can deliver late, which the protocol permits |
| The sampling of maintenance steps | Accepted. Only turns are sampled: a lag, a stale member and a large push still start a step. An overdue step waits until the overlap ends, which costs only index lag |

### Changed tests

| test | verdict |
|---|---|
| `TestPoolInterpretsSignalsAcrossConnections`, `TestKernelStateBecomesSignals` | Right. Both assertions were of the deleted signal. The second gains a case that requires silence |
| `TestSimultaneousPushesStartFewSteps` | Loose: it permits 64 steps for 95 pushes. It still fails without the sampling, which its commit reports as 95 |
| `TestInterruptedHashContinuesWhereItStopped` | Right. The continued part keeps its limit of half the store. The lower bound is new, and fails both a repair without its own pass and one that starts again |
| `TestPushFillsTheLinkBetweenLogins` | As strict for the mean, which must be 0.31 of six instead of at least 0.28 of three. Weaker for one run, which has no floor: a single push at almost nothing would pass beside five usual ones. Each run keeps its limit on bytes. It measures speed, and no promise |
| `TestLookupCost` | Right, with need. The directory of the smaller buckets adds a third of a byte for each entry, and the limit for one lookup is halved |

### The exemption for wrong clocks

Any two wrong clocks of an author or healer skipped every date of the branch. The sender's own clock must now be wrong, and must agree with a server's, or meet no right clock that it has read. Only the dates within the error are skipped.
Under the first version, 1,500 schedules with more clock steps and closer errors gave one failure. That push had lost the reply with the right server's time, so a right clock now counts only if every stat of that server was answered.

One case of the stated limit is **not** exempt: a later command whose wrong clock agrees with the server's refutes a right author. [That now needs a dispute of a minute](format-3-seeds.md#later-runs), and a seed with a longer one will fail.

### Changes after 736e0da6

| change | verdict |
|---|---|
| Readers check an unconfirmed head (a09650e3) | Accepted. Its former expected failure became 24 cases. A reader of a pair also passed them without showing any head, until 67a4d573 |
| "No writer can prevent the entry without its slice" | Holds for a backup that copies the packs before the records. For a disk snapshot it is costly, not impossible: a base that follows the upload prevents it, at a fourth round trip. The auditor's I5 is unchanged, so such a seed still fails |
| "No later push can date a killed one" | Holds at constant cost. Refusing is the safe answer |
| A vanished admission (6dc8615f) | Accepted. The test keeps its faults, and gains the recovery. A zeroed `state` looks like the barrier, so beside a restore of the other server to before the admission, only the clone's seen records show that restore |
| The probe over OpenSSH (b0ce050a) | Its two raised limits are the probe's requests, for the first push only, and a new assertion requires exactly that. The deleted assertion was of the deleted option |
| The state of an unconverted clone (711334b2) | Accepted |
| The key index during an outage (2aba03fc) | The test's lost tree became an unavailable one, at which the index now stops. The exact candidates are still asserted |
| A fetch reads a record from its last note (2946d651) | Accepted. A read without an accepted entry widens, and a clone's own append is still read from its position. An orphan in the skipped bytes goes unseen, as it did beyond three entries |
| The base value of one key (0cce88f9) | Accepted. Promise 5 needs it to equal the base tree's, which a new test compares for over 1,000 keys |
| The tests of the storm's report (a67f3d4f) | They follow the new logs. The report's exit status is no longer checked, but `failures=0` is |
| One rule for the sizes of uploads (701f2917) | Accepted. The deleted limit's test became two property tests, which cover its three links |
| Quarters of a side file (c3f51e31) | **Weaker, and not declared in its commit.** `TestSideFileIsWrittenOnConnectionsOfAnyLength` now begins at connections of 8 KiB instead of 4, and permits 11 wasted attempts instead of 8. That [hid a failure](#a-second-reader-of-the-last-changes) |
| Gap files and the inventory (d34bc29a) | Accepted, by a partial reading. A gap file is checksummed, needs equal moves at both ends, and is no evidence of a closure. Its former expected failure gains cases, and exact heads |
| A listing without a clone reads no feed (6c8da464); a durable state after a return (30322a4b) | Accepted. The listing alone is complete |
| A merge after an unrelated accepted loss (6d75708d); simultaneous salvages (eb79312c) | Accepted, by reading. A head with a discarded commit is still not merged |
| Only a run's net change settles a key (6d768f13) | The test is stricter. Its model gets the product's condition, but it also gains the invariant, which does not depend on that |
| No login beside a frozen host (5b3e0398, 5970d653) | Only the agent's part and the last commit were read. No loss: an unacknowledged connection is kept only if its pending requests are stats. If both connections of a lab are dead, one lost SYN of the probe delays the login by 3 to 3.75 s |

## A second reader of the last changes

A model that wrote none of these changes read them. The verdicts are model-labelled. **No loss and no wrong answer was found, but two faults were.**
Both are fixed, each with a test that fails without the fix. The side file's test has its earlier lengths again, with 10 wasted attempts, and 11 below 8 KiB. The fixes have had no second reader.
A new test covers the mark `u`, that of LIM12 asserts the remedy, and the model of version 2 is corrected.

### Changed tests

| test | verdict |
|---|---|
| The model's new condition (6d768f13) | Stricter. The comparison stays exact, the condition is the specification's, and the new invariant does not depend on it |
| `TestUncoveredCommitsAreCandidatesAndAGapIsAnError` | **Weaker.** Its lost tree was the package's only commit with the mark `u`, which a commit of over 16,384 nodes still gets. A lookup that ignored the mark passed all tests of `keyindex`. The product is right |
| `TestHealingRestoresEarlierEntries` (d34bc29a) | Stricter: ten cases, exact heads and reflogs, and both disks replaced |
| `TestHealingMergesAnUnsavedHeadAfterAnAcceptedLoss` (6d75708d) | Stricter. It keeps its faults, and requires both values |
| The narrower expected failure of LIM12 | As strict. Like the earlier one, it asserts neither the saved head nor the merge by the author's next `sync`. Both hold |
| The property tests of 701f2917 | Not comparable, since the limit of the old test is deleted. Stricter for aborts: 90% of the full size at rates up to 30%, against an eighth at 15%. For resets the floor doubles, and a bound on failed bytes replaces the ceiling. Intervals are now uniform, so no very short connection occurs. The link with short connections is tested only for side files |
| `TestSideFileIsWrittenOnConnectionsOfAnyLength` (c3f51e31) | **Weaker, and it hid a fault.** A fragment of 4 to 8 KiB was never divided, so with the earlier lengths 8 of the 40 seeds end in a timeout. The first review saw only the first failed seed. The bound of 8 wasted attempts cannot return: quarters cost up to 9.95 in 400 seeds |
| The exemption for wrong clocks (97307559, 496c1b95) | Stricter. It still needs two wrong clocks, of which one must be the sender's. 2cb36593 doubled its range for a slow clock, which is still less than every date |
| The coverage of the restore schedules (496c1b95) | As strict. No check has changed, and none of 374 statuses in 150 new schedules was saved. The other report schedules still require a saved one |

### A deletion after one of two equal writes

Seeds 1021971 and 1022976 reduce to this: two labs add a key with one value, and a third merges the first write and deletes the key. The merge keeps the second write, which the deleting head has never seen.
The manual permits that, the specification requires it, and three-way merges give it if the deletion meets the second write first. So the model was wrong. A conflict in `checkCoincidentalBase` would cover
only three heads, since the second row of the base tree gives the same result for two. In other orders the deletion wins without a conflict, as in git; the manual now says so.

With the pair's base tree in `isCoincidental`, both seeds and 2,999 of 3,000 new ones pass. Seed 3201322 fails with either model, as 1007998 does: only the code has a conflict, under a rule.

### The transport (5b3e0398, 5970d653)

| question | answer |
|---|---|
| A false timeout | **One fault.** Each repetition of `SignalUnacknowledged` marked the server as unanswered again, even after a candidate had answered. An upload repeats it at every check. In a mock, a dead connection and a standby whose ping took 0.55 to 1 s then gave a timeout after 1.7 s of silence, as did a login that paused for 2 s. Without repetitions those writes succeed |
| A missing timeout or a hang | None, by reading. A repetition restarts no wait of its connection, the standby's wait and the recovery time are bounded, and the relay of signals never blocks |
| A late request | None, by reading. An unacknowledged connection stays only with pending stats, is not leased before their replies, and closes after 4 s. A partly sent request still closes it, with a reset |
| A data race | None, by reading and in one run of the three packages with `-race` |
| Needless delays | The timeout of the probe includes the lookup of the host name, so a lookup of over 0.15 s costs the recovery time. That time does not end when the host answers on another connection. Neither was run |

## From 21fe9c81 on

A model that wrote none of these changes read each diff of an existing test or checker. The verdicts are model-labelled, and come from reading unless they have a figure.
Tests that only gained cases, and expected failures that became ordinary tests with their scenarios, are left out.

| check | change | verdict |
|---|---|---|
| The recorder's repair after a disk loss (bf848b4c) | `--admit --rolled-back` instead of `--rolled-back` | As strict: the repair gets the same request as before 14b36ea5. It is not the manual's command, which is `--admit` alone for an empty or renamed directory, and was not before either. The runs with `SelfHeal` admit without `--rolled-back` |
| The audit of a watcher's export (c6bd7ccd) | It ends the watcher first | Right. It still counts every file, and now also requires a run of the new watcher, and its exit after SIGINT |
| The auditor's comparison of slices (6498a47d) | A standalone record may differ if it decodes to its hash | Right. A new test flips each bit, and requires that a client accepts whatever the auditor does |
| The auditor's I3 (4ad13862) | An unsynced side file counts after the writeback delay | Right, and narrow: a process from before the last loss must have created it, and an earlier disk must have had the slice |
| `checkWithdrawals` (c82734e3) | A merge may follow a conflict whose error has announced it | Right. Release 0.5 has that exception in its promise, and the checker is narrower, since the leader must already have been running |
| The mutation "truncate without a seal" (c75f6e0c) | The mutant omits the check of the seal too | Right. It expects the same violation of I2, which the first seed shows. **But the product change had a fault:** a server without pipelines could answer that check first, and the rollback then truncated without a seal. 6a3ce420 fixes and tests that |
| The expected failures of a returned head and of seed 9000210001623 (6744d135, c37d7875) | Ordinary tests | Stricter. Each keeps its scenario, and the second also asserts the recorded ancestors |
| The simulator's runtime (f10ce434) | No periodic poll of the global run queue | Right. No check, limit or seed has changed. A starved goroutine would hang a run, and not pass it |
| `TestStepRetriesASliceThatWasLostOnlyDuringAnOutage`, which failed under load (47cc43ac) | None | Right. The product was fixed, and a new test forces that case |
| `TestLostPartialPushReturnsWithItsTag` (fab41b02) | The author starts no background step | Right. The assertions are the same, and no step can now satisfy them in place of the command. The earlier failure lost nothing, and the tag was unsaved. The reader's cases are unchanged. Both cases with a stale server pass 900 runs on two loaded cores |
| The expected failure of ZG7 (55f18ca0, 272f288d) | Stable rows, and a dry run | Right. It had panicked, and then measured a second revert. Its limit is the same, and it fails for its reason: 66,355 allocations against 5,732 |
| `TestRevertOfRepeatedEditsWalksTheHistoryOnce` (858b2df2) | It measures a dry run | Stricter. It had measured a second revert. Without the single walk it fails, at 2,144,783 allocations against 440,423 |
| The expected failures of a quick repair and of ZG3 (11639ea7, 1160484a) | Ordinary tests | Right. Each keeps its scenario. The second commit also gave the rows in the test of ZG7 a third cell under two columns, without saying so. That is undone |
| The expected failure of a forgotten split (77eacfbb) | Another scenario | Right. The earlier one is the first case of an ordinary test |
| The expected failures of XO4 and XO12 (0b5ea52b, 63261087) | Ordinary tests, without their remedies | Stricter. The limit on bytes is 100,000 instead of 500,000 |
| DuckDB's compressed `COPY` in a transaction (5021df01) | An expected failure | Right. Its fix was undone, the manual says so, and a new test guards the reason |
| The tests behind fsspec's caches (782ac9a9) | Expected failures, since their fix was undone | The cache tests of 0ae622d0 pass, so that is no weaker than before the fix. But see the next table |

### Weaker, and now restored

| fault | evidence | repair |
|---|---|---|
| The mark `fails_behind_a_cache`, and two others, accepted any exception | Without an installed package, seven cases counted as expected although they had failed with `Protocol not known` | Each expected failure in Python names its exception and a pattern of its text |
| An expected failure ended three tests before their checks of successful writes | No test ran a text write, `to_parquet` or a deferred write through `simplecache` | Those checks are ordinary tests |
| Three cases were deleted as tests of the removed class, although they test behaviour | A failed file in a cache's transaction is staged. After a failed append between two others, the value is `complete2` in `files.transaction`, and `complete1failed2` in the cache's | They are expected failures. The test of another file system's cache is back too, and passes |

### Each fix has a test that fails without it

For each of the 52 commits from 0ae622d0 to 347af444 that change the Go product, its new tests ran with that change undone. At least one failed for 50. The tests of 4b1a18f1 and 2c720d20 then do not compile, so they were only read.
That shows one test for each commit, and not for each of its fixes. The Python fixes and the later commits were not checked in this way.

### Remainders that only the journal had

| remainder | verdict |
|---|---|
| TS15, CN6 with a read-only directory, YR3, and seeds 8000052000174 and 9000210001623 | Each reproduces. The last is now fixed, and the others have an expected failure and a row. That of TS15 tests only the decision of the stat cache |
| CN6 with a restored copy or a repeated run | No bug. The first has the bytes of a new file, and the manual states the second |
| RA1 | No bug. The manual says that a name of under 7 digits selects its ref |
| YO4 | No bug. The manual promises the notice only from a clone that has fetched from the old URL, and otherwise says to wipe that disk |

### Two claims that no fix exists

| claim | verdict |
|---|---|
| N18 in `import`, `revert` and `cherry-pick` | **Not accepted.** The values are equal in the two cases, but the histories are not, and a merge already tells them apart. It is an open bug |
| N26 | Accepted. Before a pull, the import has the inputs of a new edit. After one, a commit does not say which directory it came from, so the search that was tried refused users whose declaration was true. CN6 needs no false declaration, and so is a bug |
