# RH1: a collection makes `repair --resume` hash everything again

**Found by** an independent tester.

**How it showed.** A repair that was killed every 6 s ended in its third run. With a `remote gc` between the runs, it had not ended after eight.

**Cause.** The stored pass counted only under the ID of the snapshot, and each collection that frees something writes a new one.

**Fix.** In service, the pass counts for the epoch and the repair count. A repair that cannot raise that count at its end, since the snapshot has changed, discards its finished pass, so that `--resume` finds nothing to skip.

**Tests.** `TestResumedRepairKeepsItsPassAfterAnUnrelatedSnapshot`, `TestRepairThatOverlapsASnapshotLeavesNothingToResume`.
