# YQ4: a lab forgets a failed fsync after overlapping repairs

**Found by** the tester of the fix of [YP3](bug-YP3-remembered-fsync-outlives-a-repair.md), of which it is a regression.

**How it showed.** As [YC2](bug-YC2-clone-forgets-a-failed-fsync.md), if the lab had synced between the markers of two repairs of one epoch.

**Cause.** The second marker was unknown to the lab, and counted as the sign of a restore.

**Fix.** A restore must also have removed a marker that the lab knows.

**Test.** `TestLateEpochMarkerDoesNotSupersedeAnUnrecordedSyncFailure` fails without the fix. The script passes.

**What remains.** The clone stores the failure by URL, so `set-url` to another address of that server discards it: `TestKnownIssueChangeOfURLDiscardsAnUnrecordedSyncFailure`. No fix was tried.
A new URL may also be a replacement with a sound disk.

**Closed later.** `set-url` copies the unrecorded failure to the new URL of the same server: `TestChangeOfURLKeepsAnUnrecordedSyncFailure`.
