# A heartbeat named a failure that had ended

**Found by** CI on an overloaded machine, where `TestWatcherFollowsEditsOfItsConfigAndReportsFailingImports` waited in vain for the import's error.

**How it showed.** `remote status --branches` named one job's failure for up to an hour, although that had ended, and another job failed.

**Cause.** The watcher sent a heartbeat when its health changed, and not when the reason did. In that run, the export was probably stale just before the import failed. The heartbeat of that run was not kept.

**Fix.** It also sends one when the first unhealthy job or its state changes. The details of an error do not count, since they can differ in each run.

**Test.** `TestHeartbeatFollowsTheFailingJobWhileTheWatcherStaysUnhealthy`.
