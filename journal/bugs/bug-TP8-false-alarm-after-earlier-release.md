# TP8: a new clone reports its whole history as unsaved if 0.3 pushed last

**Found by** the tester of the fixes for pushes and reports.

**How it showed.** The monitoring check failed at once on a healthy pair.

**Cause.** The fix of DR3 needs a report that the second server's entry is durable, which 0.3 does not write.

**Fix.** The count and the age accept an entry that is durable on the first server and visible on the second. `saved` still needs the
report, or a sync.

**Test.** `TestPushWithoutTheSecondPositionRaisesNoAlarm`. It fails without the fix, and the tester's script passes.
