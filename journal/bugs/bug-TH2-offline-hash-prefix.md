# TH2: offline, a lazy clone does not resolve the prefix that `commit` printed

**Found by** the tester of the fixes of hangs.

**How it showed.** With any deferred history, `get --at` of a 12-digit prefix of the clone's own commit exited 6.

**Cause.** The fix of CL5 downloaded the history for every prefix.

**Fix.** A local match of 12 or more digits is accepted. Among ten million deferred commits, another has the same 12 digits with a
probability of 4e-8.

**Test.** `TestPrintedPrefixOfAnOwnCommitResolvesOffline` fails without the fix. The tester's script passes.
