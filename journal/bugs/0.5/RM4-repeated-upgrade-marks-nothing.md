# RM4: the rerun of an interrupted upgrade marks no head

**Found by** an independent tester of the marks.

**How it showed.** `remote upgrade` was killed after it had added the feature, and its rerun exited 0. Both servers then lost a push of release 0.5 before any maintenance, and `repair` exited 0 without a warning.

**Cause.** The rerun took the feature for a finished upgrade. The feature also ends the warning by the witnesses.

**Fix.** Each run with every server in service ends with a pass of the marks. A rerun therefore reads every record, and exits 8 while a push is lost.

**Test.** `TestRepeatedUpgradeMarksTheHeadsThatAnInterruptedOneHasLeft`
