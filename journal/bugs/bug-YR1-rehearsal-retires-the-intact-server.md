# YR1: a copy from a rehearsed restore retires the intact server

**Found by** the tester of the fix of [PR5](bug-PR5-complete-backup-gets-no-admission.md), of which it is a regression.

**How it showed.** Both backups were restored on spare servers and repaired. One real server was later restored from its spare. Every command then exited 8 until a `repair`.

**Cause.** The rehearsal admitted both spares, so the copy had the admission of another directory than the intact server.

**Fix.** `repair` admits a complete backup only if the other server is in service, and was not restored too.

**Test.** `TestRehearsedRestoreOfBothServersRetiresNeither` fails without the fix. The script passes.

**Cost.** One case of PR5 is open again.
