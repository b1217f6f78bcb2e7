# TO1: after a restore and `repair`, the first lab takes the remote out of service (open)

**Found by** the tester of the operator's tools.

**How it showed.** If an epoch began between the backup and the restore, the lab's `sync` flagged every server, once for each lost epoch.

**Cause.** The repair reuses an epoch of the lost history. The lab then cannot tell the server from one that was restored within that epoch
and not repaired.

**Fix.** Only bounded: the lab records its epoch with the flag, so one more `repair` ends it. Epochs that cannot repeat would fix it
fully. That is a format change, since earlier releases need consecutive fences, and it was not built. No data is lost.

**Test.** `TestOneRepairSupersedesTheLostEpochsThatALabHasReported` fails on 0.3. `TestLabSyncsAfterTheRepairOfARestoreAcrossEpochs` is the
expected failure, and the script still exits 1.
