# D2: healing returns a server to service on bytes that its disk lacks

**Found by** the tester of power losses.

**How it showed.** After a failed fsync, the detached maintenance step healed the server from its page cache. After a power loss its backup
was unreadable.

**Cause.** A failed fsync was treated like any other loss.

**Fix.** While `packs/failed-fsync` exists, every load fails with a loss, maintenance exits 8, and no stale flag is cleared. Only the start
of `bkv repair` deletes it.

**Test.** `TestOnlyRepairReturnsAServerToServiceAfterAFailedSync` and `TestSyncFailureMarkerAloneTakesAServerOutOfService` fail on 0.3. The
simulation reports the mutation that ignores the marker. The script passes.

**Cost.** One more request in the first round trip of each load. The server needs an operator.

**Not possible.** Noticing a `repair` without a remount: the page cache and the disk give equal replies.
