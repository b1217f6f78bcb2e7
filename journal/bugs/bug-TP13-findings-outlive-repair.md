# TP13: after a repair elsewhere, a clone keeps reporting both servers as lost

**Found by** the tester of the fixes for pushes and reports.

**How it showed.** `verify` had found a corrupt object of a refused upload. No later sync made `status` say saved.

**Cause.** No repair restores an object that no ref needs, and the finding waited for that.

**Fix.** `verify` still reports such an object, but does not store it as a finding.

**Test.** `TestCorruptionOfARefusedUploadIsNoLoss` fails without the fix. The tester's script passes.
