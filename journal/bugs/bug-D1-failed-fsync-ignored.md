# D1: maintenance and repair ignore a failed fsync of `lengths`

**Found by** the tester of power losses.

**How it showed.** `maintain` exited 0 after the error, later pushes exited 0, and after a power loss that server served nothing.

**Cause.** The append returned a loss, and left the stale flag to its caller. Several callers dropped the error, and the epoch entry had its
own loop.

**Fix.** One function appends to `lengths`. It creates `packs/failed-fsync` and sets the stale flag before it returns.

**Test.** `TestOnlyRepairReturnsAServerToServiceAfterAFailedSync` fails the fsync of each append of a push, `maintain` and `repair` in turn.
All 11 cases fail on 0.3. `TestFailedSyncSchedules` does it among concurrent commands, and reports the mutation that leaves the error to the
caller. The script passes.

**Cost.** None without a failure.
