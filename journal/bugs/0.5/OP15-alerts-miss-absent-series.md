# OP15, US10, OU7: no alert fired for a series that was absent

- **Found by** the independent check of 9dcd9345.
- **How it showed.** An empty `bkv.prom`, a server that was never scrubbed, and a lab that missed a move raised no alert.
- **Cause.** Each rule needed a sample. The documented line installed an empty file, `metrics` omitted a zero time, and copies and backups omitted the heartbeats.
- **Fix.** Rules cover vanished metrics, an unmonitored remote and a scrub time of 0. The line keeps the old file if the new one is empty. Copies and backups have the heartbeats.
- **Test.** `deploy/bkv-alerts_test.yml`, `TestManualMonitoringKeepsTheLastMetricsIfBkvWritesNone`, `TestSuccessorReportsAWatcherThatHasNotReachedIt`.
