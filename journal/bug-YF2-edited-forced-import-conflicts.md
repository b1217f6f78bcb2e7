# YF2: a log conflicts after a `put` that has kept a forced import

**Found by** the tester of the last fixes of clients.

**How it showed.** The next import exited 9. It was a regression of the fix of YS5.

**Cause.** An unknown earlier version was always a conflict.

**Fix.** The value that the forced import has replaced counts as that version.

**Test.** `TestLogGrowsAfterAPutHasKeptAForcedImport` fails without the fix.
