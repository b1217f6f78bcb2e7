# FL2, FL4: every watcher logs in for maintenance, and a repair does not exit

**Found by** the independent check of 9dcd9345.

**How it showed.** After a restore, 3,000 logins overloaded the intact server for 165 s, and each server held 9,000 connections instead of 6,000. `repair --admit --quick` was still building the ancestry index after 592 s.

**Cause.** Every partial sync asked for a step, which logged in before it read the lease. The agent kept that connection for five minutes. `Repair` ended with an unbounded update of the indexes.

**Fix.** The lease is read, and by a watcher reserved, on the connection of the transfers. An idle connection of maintenance closes after 10 s. A repair starts no work on the indexes after 3 s, but a full one still verifies each. See [bounded-healing.md](../../bounded-healing.md).

**Tests.** `TestPartialPushRequestsNoStepWhileASeriesKeepsTheLease`, `TestOneOfManyWatchersOpensASessionForAStep`, `TestBackgroundConnectionIsClosedBeforeTheIdleTimeout`, `TestRepairLeavesALongIndexUpdateToMaintenance`.
