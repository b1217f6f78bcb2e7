# PR5: a replacement from a backup that lacks nothing gets no admission (open)

**Found** by reading, for [WR3](bug-WR3-late-admission-returns-the-replaced-server.md).

**How it showed.** A backup with every entry was restored at a new address, and `repair` exited 0. A lab that had missed `set-url` then healed the old server, and
saved its pushes there.

**Cause.** The replacement had lost nothing, so the repair only appended a fence, which admits no directory.

**Attempt, not included.** `ConfirmAdmission` first calls `admitToEpoch` for a server in service that has `packs/restored`. That kept the old server retired in both cases
of the test, but was ready too late for a tester. A complete copy without that marker looks like another address of the original.

**Test.** `TestKnownIssueRepairOfACompleteBackupDoesNotRetireTheOriginal` is the expected failure.
