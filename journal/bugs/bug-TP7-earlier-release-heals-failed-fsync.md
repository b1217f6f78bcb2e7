# TP7: release 0.3 returns a server with a failed fsync to service

**Found by** the tester of the fixes for pushes and reports.

**How it showed.** A lab of 0.3 healed the server although the marker existed. The new build then saved pushes on it.

**Cause.** Only repair and maintenance read the marker.

**Fix.** Every load reads it. Release 0.3 itself still trusts that server.

**Test.** `TestSyncFailureMarkerAloneTakesAServerOutOfService`. It fails without the fix, and the tester's script passes.

**Cost.** See D2.
