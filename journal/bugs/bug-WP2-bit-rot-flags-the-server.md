# WP2: one flipped bit and a killed push take a server out of service

**Found by** the second tester of the fixes of pushes. It is a regression of [KB23](bug-KB23-loss-escapes-healing.md)'s fix.

**How it showed.** A bit flipped in the last record of a pack, whose writer was then killed. On a single server, every lab exited 8 until `repair`.

**Cause.** Each mismatch at the end of a pack set the stale flag.

**Fix.** It sets none. The rollback warns and keeps the uncommitted bytes, so `remote status` and `verify --quick` report the loss until it is repaired.

**Test.** `TestRollbackKeepsTheUncommittedBytesBehindAShortPack` fails without the fix. It replaces a test of KB23 that required the flag. The tester's script passes.

**Cost.** A server with such a short pack stays in service until a scrub or `repair` restores the content, as after bit rot.
