# Ported tests: schedules and the selection of a format

| old package and test | | new package and test, or the reason |
|---|---|---|
| `sim` `TestChecksCatchEachMutation`, `TestFailedSyncSchedules`, `TestReportSchedules`, `TestRestoreReportSchedules`, `TestLastCopySchedules`, `TestCorruptRecordSchedules` | replaced | `sim`, the same names, with the seeds and mutations of format 3 |
| `sim` `TestFailedSyncBeforeASeal`, `TestAcceptedLossKeepsTheCommitsOfAServerThatSeemsIntact` | dropped | Each repeats fixed seeds, which give other schedules under another protocol. |
| `backend/selector` `TestOnlyTheFirstContactOfACloneTriesAnotherFormat`, `TestEachOperationCanBeTheFirstContact`, `TestNameOfARemovedRemoteCanBeUsedForAnotherFormat`, `TestMaintenanceLoopCanBeTheFirstContact` | dropped | There is no selection. `upgrade` `TestEachCommandRefusesAnOldRemoteAndChangesNothing` guards the refusal. |
| `objectindex` `TestCompareMatchesModel`, `TestSortedSetRejectsDisorder` | replaced | `heal` `TestCountDifferencesMatchesModel` |
| `objectindex` `TestCompareCost`, `TestCompareWithDamage`, `TestCompareFollowsConcurrentMerge`; `bucket` `TestStoredDigestsMatchKeySets` | dropped | Nothing compares indexes. |
| `timeline` `TestWriteDateFixtures` | dropped | It generates fixtures with the old writer. |
