# UC1: a sync that exits 4 or 2 has moved the branch on one server

**Found by** the third tester of the core.

**How it showed.** A colleague had synced while the first server was down. The usual writer's early commit moved the branch there, the second server
refused it, and the merge then conflicted. The sync said that nothing was changed.

**Cause.** The sync forgot the result of a partial push.

**Fix.** After any partial push, a conflict or a refused merge ends the sync as `partial` (exit 5), with both messages. The next sync exits 4 or 2.
A first version did not match `ErrConflict`, so callers did not resolve the conflict (simulation seeds 800001557 and 800003765). It now matches both.

**Test.** Both cases of `TestSyncThatHasMovedTheBranchOnOneServerIsPartialIfItsMergeFails` fail without the fix. The script passes.
