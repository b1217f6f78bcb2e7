# YP3: a remembered failed fsync takes a repaired server out of service (one case open)

**Found by** the tester of the fix of [YC2](bug-YC2-clone-forgets-a-failed-fsync.md), of which it is a regression.

**How it showed.** Before the lab connected again, the operator restored an older backup and repaired it, or repaired with release 0.3. The lab then created `packs/failed-fsync`.

**Cause.** Only a marker of a later epoch showed a repair. A restore repeats the numbers, and 0.3 creates no marker.

**Fix.** An unknown marker for an epoch that the clone has seen also ends the failure. So does any later epoch of a single server.

**Test.** `TestRestoreThatRepeatsAnEpochSupersedesAnUnrecordedSyncFailure` fails without the fix, and so does the single server of the test below. The script passes.

**What remains.** On a pair, a `repair` of an earlier release looks like its healing, which follows no remount: `TestKnownIssueEarlierRepairOfAPairDoesNotSupersedeASyncFailure`.
