# O13: a full disk blocks its own rollback

**Found by** the tester of the operator's tools.

**How it showed.** In a clone that had never pushed, `maintain` and `repair` failed, and the abandoned bytes stayed.

**Cause.** The storage probe wrote without using the reserve.

**Fix.** Maintenance and `repair` delete the reserve if the probe finds the disk full.

**Test.** `TestFullDiskDoesNotBlockTheProbeOfMaintenanceAndRepair` fails on 0.3. The script passes.
