# TO1: after a restore and `repair`, the first lab takes the remote out of service (one case open)

**Found by** the tester of the operator's tools.

**How it showed.** If an epoch began between the backup and the restore, the lab's `sync` flagged every server, once for each lost epoch.

**Cause.** The repair reuses an epoch number of the lost history. The lab could not tell the server from one that was restored within that epoch
and not repaired.

**Fix.** Each epoch has [a random ID](bug-TS5-retired-server-still-returns.md). If the lab knows another ID for the server's number, it appends
fences until the epoch exceeds its own. Its stored state then needs no special case, and the fences stay consecutive, as earlier releases require.

**Tests.** `TestLabSyncsAfterTheRepairOfARestoreAcrossEpochs` was the expected failure, and `TestPushAfterTheRepairOfARestoreAcrossEpochsIsSaved`
fails without the fix. `TestRestoreWithoutARepairIsALossInAnyEpoch` keeps the stale flag where it belongs. The script passes.

**Cost.** One fence for each lost epoch, which restarts the pushes in progress. `verify` and read-only credentials cannot fence, so they exit 8 in
such a clone until one that can has synced. An epoch of an earlier release has no ID. The lab then flags the servers as before, and records its epoch, so
one more `repair` ends it (`TestOneRepairSupersedesTheLostEpochsThatALabHasReported`).

**What remains.** That case is the expected failure `TestKnownIssueLabReportsTheLostEpochsOfAnEarlierRelease`. A lab that knows no ID cannot tell a repaired server
from one that was only restored.

**Rejected by argument, not built.** Taking a marker that the lab has never seen for proof of a repair. Two histories give a lab that knows epoch 4 and no marker a
server in epoch 2 with a marker. In the first, 0.3 starts epochs 2 to 4, a backup of epoch 1 is restored, and 0.4 repairs it. In the second, 0.4 starts epoch 2, a backup
is taken, the disk is lost, 0.3 fills a new one and reaches epoch 4, and that backup is restored without a repair. The second must leave service, or it serves old heads.
Only `packs/restored` can tell them apart, and a restored snapshot lacks that.
