# YQ3: an earlier restore of the other server prevents an admission (open)

**Found by** the tester of the fix of [YR1](bug-YR1-rehearsal-retires-the-intact-server.md).

**How it shows.** As [PR5](bug-PR5-complete-backup-gets-no-admission.md), under which the known issues list it, if the other server was once restored and no `repair` has followed.

**Cause.** Two restores since the last repair count as a rehearsal, however far apart they are.

**Why it is open.** No fix was tried. The two restores of a rehearsal can be far apart too, and its admissions did more harm than this.

**Test.** `TestKnownIssueRestoreOfBothServersDoesNotRetireTheMovedOne` is the expected failure.
