# YS4: a log conflicts after a `put` that has kept its whole import

**Found by** the tester of the fixes of XU1 to XU9.

**How it showed.** The log had no final newline, or was rotated. It was a regression of the fix of XU5.

**Cause.** Any import that deleted a line counted as dropped.

**Fix.** It is dropped only if the key has a deleted line, or lacks an imported one. Line endings are not compared.

**Test.** `TestLogWithAChangedLineGrowsAfterAPutHasKeptItsImport` fails without the fix.
