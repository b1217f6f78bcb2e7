# Review of the tests that changed after release 0.5

A second reader, who wrote none of the changes, compared each test, fixture and checker of 9dcd9345 with its version at d055cf70.
"Right" means that a fix needs the change, and that the test is as strict as the new behaviour permits. Tests that only gained cases are left out.
A verdict without a figure comes from reading. No restored check has shown a bug.

## Limits

| test | change | reason | verdict |
|---|---|---|---|
| `TestWarmPushTakesThreeRoundTrips` | 3,100 bytes instead of 3,000 | A push writes a [mark](marks.md). | Right. A pair takes 3,036 to 3,044. The round trips and fsyncs are the same. |
| `TestVerifyNeedsNoWriteAccessAndToleratesDerivedDamage` | 24 KiB instead of 16 | A quick verification reads the marks, and the end of each marked record. | Right, but the cost has tripled: 22,415 bytes against 6,816. A trace shows 1.3 to 3 KB more for each ref and server. |
| `TestSavedTagsNeedNoRequest`, now `TestSavedTagsNeedOneReadOfEachRecord` | 424 requests instead of 24 | Reading nothing was the cause of N2. | **Weaker than needed:** the push sends 212. The limit is now 224. |
| `TestNoTypeHasOver100MethodsWithItsEmbeddedOnes` | Removed | The cap is withdrawn. | Right. It tested no behaviour. |
| `TestGrowthWithFrequentHashes`, new since 0.5 | 10 writes of an entry instead of 9 | "One key a commit" takes 9.7 at 25 million commits. | It hides no fault, but was **weaker than needed:** the default run takes at most 7.0, and its limit is now 7.5. |

No limit of `keyindex`, `ancestry` or `indexer` has changed.

The 9.7 writes are levels of merges, and no repeated rewrite. That case takes 7.0, 8.2, 9.1, 9.7 and 10.1 at 2.5, 5, 10, 25 and 50 million commits. At 25 million, two other seeds take 8.7 and 9.8,
and as many entries without a frequent hash take 9.0. The model adds 4,096 commits at a time. With 128, the fewest pushes of an update, 2.5 million commits take 11.7 writes, and 12.1 without a frequent hash.

## Pushes and fetches

| test | change | reason | verdict |
|---|---|---|---|
| `TestPushTakesThreeFsyncsAndFewRequestsOfEachOpenSSHServer` | Searched the log for any probe | The probe has moved into the store directory. | **Weaker without need:** one server's probe satisfied both checks. It requires each server's again. |
| `TestFullDiskIsRolledBack` | Without room for the seal, a step rolls back instead of the push | No push may spend the reserve (CO2). | Right. The old assertions stay in both cases, and the reserve must remain. |
| sim `TestRepeatedPushSucceedsIfARepairOverlapsIt` | Expects `saved` if the last move names a new slice | An upload from before a new epoch is sent again (N1). | **Weaker than needed:** a push that always uploads again passed. Without a repair, it must be up to date again. |
| `TestDependentOfADiscardedUploadIsDiscardedAfterItsExpiry` | Replaced by `TestExpiryDiscardsAndExcludesEveryCompleteUpload` and `TestOnlyADependentOfAnExcludedSliceIsDiscarded` | Keeping an expired upload was N1. | Right. The second has the old assertions. |
| `TestSavedHeadsThatBothServersHaveLostAreReported`, `TestProvisionalHeadOfASingleServerWasNotDurable` | No `WasSaved` | The field is gone: only a durable head is reported as lost. | Right. `WasDurable` has the same values. |
| `TestLazyCloneSavesItsCommitAfterTheUploadOfItsFetchedHeadIsCollected` | Permits no failed sync instead of two | N50 | Stricter. A new expected failure has the case that remains. |
| `TestSyncSavesOnlyTheCommitsBeforeAnOversizedCommitOrScan`, new since 0.5 | The first sync must not return `ErrInvalid` | That class means that nothing has changed. | Right. It now checks the message too. |

## Repairs and maintenance

| test | change | reason | verdict |
|---|---|---|---|
| `TestRollbacksKeepThePushesWhoseEntriesAreLost`, `TestSecondRepairDoesNotReplaceASavedHeadByAnOlderPartialPush`, `TestCollectionKeepsTheUploadOfALostRecord` | One repair each returns `ErrCorrupt` | It leaves a saved push lost, which must be reported. | Right. The checks of the heads and values after it are the same. |
| `TestCloneReportsTheLossThatItsScrubHasFound` | Maintenance returns `ErrCorrupt` | The data has no intact copy. | Right. |
| Four repair helpers, sim `runRepair`, the history recorder, `runGeneratedRaces` | Pass `RolledBack` with `Admit` | A repeated `--admit` must change nothing. | The same. `Repair` reads `RolledBack` exactly where it read `Admit`. The two differ only if no directory is new, which the manual's tests run with a plain `--admit`. |
| `TestAdmissionNeedsNoSnapshot`, `TestAdmissionOfOneURLWithoutASnapshotCanBeUndone` | Pass `SingleServer` | One URL without a snapshot may be half of a pair. | Right. The second also requires the refusal without it. |
| `TestStoppedCopyIsContinuedByAnotherClient` | A stop appends every copied move, instead of none | FL1 | Right. The list is exact. |
| `TestStatusShowsTheProgressAndTheTimeLeftOfAFill` | Counts the moves of the window, instead of 256 | Windows follow the link. | Right. The percentage is still exact, and the fill must be incomplete. |
| `TestCopyRefusesOnlyTheDatesAroundASplit`, `TestLabsContinueOnAPairThatIsRebuiltFromACopy`, `TestCopyOfAnUnrelatedRemoteIsRefusedAndItsClonesAcceptNoSuccessor` | Send a heartbeat before the copy | A copy trusts no clock beyond the source's newest file (TO5). | Weaker, with need. The copy of an idle source refuses dates that 0.5 answered. backups.md says so. |
| Seven expected failures in `heal`, `recovery`, `branchsync` and `sim` | Ordinary tests now | They are fixed. | Stricter. Each keeps its scenario. |

## Lab service and the manual

| test | change | reason | verdict |
|---|---|---|---|
| `TestWrongSegmentIsAnErrorUntilTheNextImport`, `BenchmarkAppendToManySegments`, `listStagedKeys` | Use the internal batch and tree | No command stages or lists a segment (GU2). | Right. Both kinds of damage stay, and the other key must now be exported. |
| `TestDocumentedRestoreWorksForTheConfinedAccount`, `TestRepeatedDocumentedRestoreKeepsEachEarlierContent` | Moved into `TestManualRestoresBothServers` | They ran `chown -R` on the real file system. | **Weaker without need.** The owner, mode, symbolic link and `sync` are still checked. Nothing restored a single server, or restored twice with a push between. `TestManualRestoresASingleServerTwiceAndKeepsEachEarlierContent` does. |
| `TestGuideSeedsAServerByRsync` | Moved into `TestManualSeedsAServer` | The same | Right. It has one lab instead of two, so it expects one copied push. |
| `TestGuideMovesToNewServers` | Runs a third block | The procedure now retires the source. | Right. |
| Python `test_failed_writes.py`, new since 0.5 | Records warnings instead of filtering them | No filter may hide them. | Right. |

## Simulation

| check | change | reason | verdict |
|---|---|---|---|
| `drawThresholds` | Three quarters of the seeds may lower thresholds, and a quarter use a remote of 0.5 | No seed reached the code of a large remote. | Right. It has its own random numbers, and no test names a single seed. |
| `waitForDuePasses` | Waits a week before each of four steps, with two of the low thresholds | A large remote's scrub keeps to its intervals, as in 0.5. | Weaker, with need. Without the wait, 1 of 500 seeds with losses fails (7000000000484). The other seeds wait as before. |
| `hasIdleDay` | Always set if `EveryPassRefCount` is low | A large remote's sweep skips a pack that was idle at the previous one, as in 0.5. | Accepted by reading `sweepLocks`, although 800 seeds pass without it. Half of the seeds now require that no lock remains after two days, and no longer that the first `maintain` rolls back a torn slice. |
| `checkFreedObjects` | Dates a loss from the first running `gc` of that clone | It blamed one `gc` for what another had freed. | Right. The list of processes has only running ones. |
| `hasUntrackedLoss` | Set only for bit rot and changes in place | It exempted every directed restore. | Stricter. The callers of `restoreServer` pass a copy or a new disk. |
| `isListedAbsent`, `isAppendOnly`, `maxRequestCount` | Need a space before the marker, cover `marks`, bound the requests | | Stricter. |
| `adjustWorkload` | Half of the collections keep retained packs | The auditor then checks the retention. | Right. The other half are as before. |
| `drawDelivery` | Finds the probe's files in the store directory | They have moved. | The same. |
| Four mutations | New files or anchors | The code has moved. | The same changes and expected violations. |
| `auditor_marks_test.go` | New. It exempts a run once a command's name has `--accept-loss` | An accepted loss releases marks. | **Too wide:** `checkLostRecordEnds` used that name also when it accepted nothing. It no longer does, and 60 of its seeds pass. |
| `failure_causes_test.go` | New. It exempts commands that report losses, tags, and three inherited partial results | | It only adds checks. The exemption goes by the command's name, so it also covers the sync in `sync, status`, and a local `gc`. |

Other changes only follow a signature: in `ancestry`, `backend`, `catchup`, `commitlog`, `filetree`, `replica`, `recovery` and `dial`.

## Scripts of the independent check

These scripts were reported as unable to pass after a right fix. Only the one for GU1 was run for this review.

| script | why its setup fails | test in the repository | verdict |
|---|---|---|---|
| A fill never ends (FL1) | A step no longer copies every slice before its first entry. | `TestShortStepsOfManyClientsFillAServerWhileEveryLabPushes`, `TestSideFileBehindARangeFileIsFound` | As strict. No file is written twice, each step appends a move, and ten steps suffice. |
| Connections accumulate (FL3, FL4) | It has a copy of the old sshd settings. | `TestManualSetsUpAPair`, `TestBackgroundConnectionIsClosedBeforeTheIdleTimeout` | The first checked one setting of one sshd, and now checks both of both. They are those of the script's control. No test cuts the network. |
| A branch push fails as a new tag (HI6) | The limit on free space refuses its large push first. | `TestServerThatFailsAfterShowingADivergedHeadRefusesThePush` | Stricter about the result. It now repeats the push, as the script does. |
| `remote gc` and the scrub never free an upload (LG10) | The same | `TestCollectionFreesEveryCopyOfAPackWhoseOldestCopyIsOldEnough` | **Weaker:** it ran no scrub. `TestNightlyCollectionFreesAnUnsavedUploadThatTheScrubCopies` does, for both sizes of remote, and fails at 9dcd9345. |
| A long push exhausts a watcher (GU1) | It does not: the script passes unchanged, with 32 MiB for 50,000 commits. | `TestShortStepsIndexALongPushInBoundedSegments`, and the others of [GU1](bugs/0.5/GU1-large-push-exhausts-another-watcher.md) | No replacement is needed. The tests bound each structure, and none measures a whole watcher beside such a push. |
| Three with an unreadable sector or page (TC1, TC4) | They wait for repairs to lengthen a record, which now gets one fence. | `TestNoCommandDecidesOnARecordWhoseLastEntryIsUnreadable` | **Weaker:** it had only a partial push beside a usable server. `TestUnreadableRecordWithoutAUsablePeerLosesNoSavedRef` adds a saved commit and a tag, beside an empty or refusing server. Its six cases fail at 9dcd9345. |

## A later change of the simulation

| check | change | reason | verdict |
|---|---|---|---|
| `runHealing` (d8f0975f) | With a lowered `MaxStepDuration`, it waits for the background maintenance of every clone, and not only of the healer | Another clone's series of short steps held the lease, so each of the healer's steps ended at once. | Right. Seed 9700000000043 of cf5a4fc3 fails without the change, and passes with it. The wait fails after one simulated hour, or 150,000 requests of a process. The rounds and `findDefect` are the same, and so is every other seed. In those seeds, another clone's series can now finish the healing, but `checkMaintenanceAlone` is unchanged. |

## Later changes of the Python and revert tests

| check | change | verdict |
|---|---|---|
| Six tests of unclosed files in `test_failed_writes.py` (64e0ab3e) | They require `DiscardedWriteError` before their assertions. | Stricter. Their inputs, seed and assertions are the same. |
| `test_exit_within_a_block_warns` (64e0ab3e) | It requires `DiscardedWriteError` in place of `SystemExit(0)`. | Stricter. It still requires the warning, and now also that nothing is staged. |
| The five expected failures in `test_failed_writes.py` (64e0ab3e) | None, but their last call can now raise `DiscardedWriteError`. | **Weaker:** they accepted any exception, so a fix that discards the partial value would have gone unnoticed. Each now names its exception in `raises`. |
| `TestRevertUndoesAlternatingCommits` (ff2400ba) | The expected failure became a regular test. | Stricter. The history is the same, and the revert must succeed and restore the value. |

## A later change of the backend's fixture

`expectPush` (a93a620a) now closes its session before it returns, and the tests are as strict: the status and error that it checks are taken before `Close`, and no assertion, limit or workload has changed.
`Close` waits for background appends, such as that of a mark, and closes the connections, as `runInSession` does after a command, so a restore can no longer precede them.
The tests of `internal/backend` pass with the change.

## Later changes of the watchers' benchmark

These are bc48c0d6, dcb32079 and 22f7ce60. The last changes only a link.

| check | change | verdict |
|---|---|---|
| The check of the servers | One clone of each server has all branches of a machine, in place of one clone for each lab. | As strict. Each lab's commits and values are still compared on each server alone, and the clone is verified. No two labs share a value, so one branch cannot supply what another lacks. `TestWatchersDetectACommitThatIsNotOnTheServers` is unchanged. |
| An unsaved commit | It is no longer pushed before the check. | Stricter. It still fails the run, and that push could have healed a loss before the check saw it. |
| The clone of the check | It is tried four times if its server is unreachable. | **Weaker:** a run without faults passed although a clone had failed. Only `--external-faults` now repeats it. |
| `watchers-report` | It accepts a machine log that covers only a part of the run. | **Weaker:** `server_cpu` could be too low without an error. A finished run without `--events` needs the whole log again. |
| A failed sync | It is no failure with `--external-faults`. | Right. Without the flag it still is one. The last sync must now also succeed, and a partial push no longer counts. |
| The tests of `cmd/bkv-bench` | Their fixture skips and runs `remote init` itself. | As strict, with one more expected field. |

## Changes from 8ab3b144 to 09fc8044

The expected failures of 8ab3b144 in the changed packages, except `cli`, were also run against the new program. Each one that a fix has removed reports that it no longer fails, except those of CO9, N39 and ME9.
No Python test has changed, and no restored check has shown a new bug.

| check | change | verdict |
|---|---|---|
| `TestSyncWithResolutionsEndsBesideAFasterWriter` | The other client cannot read the offers. | Right. It keeps the bound of 8 rounds under test, with the same limits. |
| The expected failure of CO9 | Replaced by `TestSyncWithResolutionsIsSavedBesideAFasterWriter`, whose entry waits only 2 s | **Weaker.** Its case `sync` passes with `ReserveBranch` disabled, and the rounds of over 30 s had no test or row. `TestSyncWithResolutionsIsSavedOverASlowLinkBesideAPeriodicWriter` fails in both cases without the reservation, and a new expected failure has the long rounds. |
| The expected failure of N39 | It compared day 10 with day 4. Its successor compares days 25 to 32. | **Weaker.** The old measure still fails, with 88 values against 31, and 80 without the cache. It is an expected failure again, beside the new test. |
| The expected failure of ME9 | The measured merge has the cache of the earlier ones. | Right for a clone that merges daily. Without a cache it still reads 78 values against 29, which is an expected failure again. |
| `TestQueryBeyondTheLastChainGivesNoWrongRuns` | Replaced by `TestIndexAnswersBeyond65536Chains` | **Weaker:** nothing reached the new limit of 2^20. It is restored, with padded tips in place of a million commits. |
| `TestRevertOfRepeatedValuesOnBranchesAgreesWithModel` | Other conditions for a needless conflict | Stricter. A conflict without an analyst's edit is now an error. The seeds and the count of clean reverts are the same. |
| `killAfterCopy` | The killed connection can replace no later file of a pack. | As strict. A trace shows that each later repair dials again, and so can still copy. Only the file `synced` was refused. |
| `startAppendOnlyPair` | It protects more files. | Stricter, and closer to the manual's job. |
| The tests of withdrawn keys | The job's test clears the attribute first. The expected failure of N46 is replaced. | As strict. Its edit of the list must now be refused, and the procedure must end the connection wherever it is interrupted. |
| `relocateScript` | It drops `chattr`. | Right. That test runs outside the sandbox, and the sandbox runs the line. |
| `TestStateListsEveryUnsavedUploadInTheFieldOfRelease05` | It runs without required features. | Right: only there can release 0.5 push, and a new case covers its refused push. But the expected failure of PS1 remained true there, with 3,226 bytes against 640, and is restored for it. |
| `TestQuickVerificationAndAPassOfTheMarksReadEachRecordOnce` | Its setup waits two simulated minutes. | Right. The count included a sweep, which is not its subject. It injects no fault, and the limits are the same. |
| sim `findMarkedMove` | A mark may name an ancestor of an accepted move. | Weaker, with need (XH6). It accepts any ancestor, and not only an offered one. The mark must still be durable, and the new `checkMarked` rejects a push without faults whose mark is too old. |
| sim `runFor` | It splits a long delay. | The same. No wait for the program is longer. |
| The race pass | It omits `TestKnownIssueHealingMergesNoUnsavedHeadAboveOneSlice`. | Accepted. That test is new, and the smaller cases of the same merge run there. |
| `TestLostHeadsThatArriveAfterTheReturnToServiceDoNotBlockHealing` | It delays both files of lost heads. | Right. There is a second file now. |
| The other expected failures that became tests | | As strict or stricter. Where a rest is open (RM2, N24, N36, LIM12, the split dates, the unreached slice), it has a new expected failure. |
| `EXIT_WITHOUT_SHUTDOWN` (a0e8fadb) | It waits without its bound of 2 s. | Stricter. The timeout of the subprocess still ends a hang. |
| `TestReadersWritersAndPushesRunBesideCollections` (ba0b1f7c) | Two deferred calls | The same. They matter only after a failure. |

Other changes only follow a signature or add cases: in `labservice`, `merge`, `protocol` and `push`.

`TestSyncsOfLazyClonesRestoreTheirInterleavedCommits` (7927783a) has a third procedure, and so gives seven of its eight seeds other workloads. It is as strict: each combination remains with the same limit of rounds, and the eight earlier cases pass with the new program.

## Changes from 7927783a to 0ae622d0

No restored check has shown a bug.

| check | change | verdict |
|---|---|---|
| `TestLazyCloneSyncsALostBranchOnceItsValuesAreBack` (aeb751ce) | The writer's branch is no longer `main`, for which the analyst has a local branch. The commit does not say so. | **Weaker:** it replaced a case. Both run now. |
| Three tests of the admission of an unrenamed copy (82e1dd32) | Removed with that mechanism | Right for two: N24's expected failure has the admission, and the admission whose kill was tested writes no snapshot now. **Weaker** for N25, whose admitted copies had no test. They have an expected failure again. |
| The history recorder (0ae622d0) | A returning server counts as stale, and so as read. | Right. That reason has the class of the other two, and `checkStaleServers` still requires a loss on that server. |
| `TestStepOfALazyLabRestoresItsHeadAboveDeferredHistory` | It merges `origin/main`, and has two more cases. | Stricter. In the earlier cases that merge changes nothing. |
| `TestCloneAcceptsOnlyTheRemotesThatContinueItsOwn` | A restore raises the generation. | Right. An admission does so, and no expected result has changed. |
| `TestFileWithoutAVisibleWriterMayBeInAWriteThatItsSizeAllows` | It expects a provisional digest in place of a flag. | As strict, with the same size and times. |
| The expected failures of N14, of a split that a partial push has merged, of `blame` and of fsspec's caches | Ordinary tests now | Stricter. Each keeps its scenario, and what remains of N14, `blame` and the caches has an expected failure. |

The other changes add cases, or extract a helper. Two fixes had no test:

| fix | test | without the fix |
|---|---|---|
| A step downloads no deferred history for a lost head (432dfa59) | `TestStepDownloadsNoDeferredHistoryForEachLostHead` | 12,590 reads for 8 heads, against 836 |
| A sync names the failure of its push of ancestors (56196b35) | `TestSyncNamesTheFailureOfItsPushOfCompleteAncestors` | The error has only the missing object. |

## The reflog beside a server with a failed fsync

The exemption of 703ec5c5 is justified. In [its seed](bugs/0.5/seed-6000200000125-reflog-of-one-server.md), only the server that is out of service has accepted that move, and `reflog` warns that it has not used it.
It was **wider than needed:** a failed fsync and a warning during the later date queries of the same process counted too. Both must now precede the end of the read of the reflog.
