# TS3: a lazy clone reports both servers as lost after an accepted loss

**Found by** the second tester of repair.

**How it showed.** `--accept-loss` discarded a head with a corrupt value. In a lazy clone that had fetched it, `remote status` and `verify`
exited 8 for ever, and each command tried to push it back.

**Cause.** The clone gave up on a head only if an object was missing, and not if every copy was corrupt.

**Fix.** A download that finds only corrupt copies, although every server has answered, returns `fetch.ErrNoIntactCopy`. The clone treats that
like a missing object, and keeps the head under `kept/`. A corrupt local object and an unreachable server still leave it pending.

**Test.** `TestFetchInALazyCloneEndsTheReportOfADiscardedCorruptHead` failed before the fix, and the script now passes.
