# YR4: the repair of a rehearsed restore skips an epoch

**Found by** the tester of the fix of [PR5](bug-PR5-complete-backup-gets-no-admission.md), of which it is a regression.

**How it showed.** A server of a once-repaired pair was restored from a rehearsed copy, and a lab of release 0.3 synced. After `repair`, a new clone read an old value.

**Cause.** The admission reserved an epoch, so the fence started the one after it. Release 0.3 trusted that higher number.

**Fix.** That of [YR1](bug-YR1-rehearsal-retires-the-intact-server.md): a rehearsal admits no complete backup, and so skips no epoch.

**Test.** `TestRehearsedRestoreOfBothServersRetiresNeither` fails with the admission. The script passes.
