# TY2: a retired server passes as an alias after a restore across epochs

**Found by** the third tester of repair.

**How it showed.** A `sync` exited 0 on the retired server, and the replacement went out of service.

**Cause.** The fix of TS1 compared epoch numbers, which a restore can reuse (TO1).

**Fix.** That fix is undone, since TS1 loses nothing.

**Test.** `TestRetiredServerStaysOutOfServiceAfterARestoreAcrossEpochs` was an expected failure before. The tester's script passes.

**Later.** TS1 is fixed by [random IDs](bug-TS1-alias-blocks-healing.md), which a restore cannot repeat.
