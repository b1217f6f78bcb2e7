# YQ6: a rehearsal that heals a spare retires the intact server (open)

**Found by** the tester of the fix of [YR1](bug-YR1-rehearsal-retires-the-intact-server.md).

**How it shows.** Two backups of different ages are restored on spares and repaired. A real server is later restored from the newer spare. Every `sync` exits 8 until a `repair`. Nothing saved is lost.

**Cause.** The rehearsal heals and so admits the older spare, and the copy has that marker.

**Why it is open.** No fix was tried.

**Test.** `TestKnownIssueRehearsalThatHealsASpareRetiresTheIntactServer` is the expected failure.
