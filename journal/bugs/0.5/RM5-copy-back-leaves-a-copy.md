# RM5: the copy back leaves the live pair marked as a copy

**Found by** an independent tester of the marks.

**How it showed.** Both servers lost a record, whose last push was newer than the offsite copy. `remote copy --replace` restored the rest, and exited 8. After the lab had pushed its commit back and `verify` exited 0, `remote gc` still refused the pair as a copy.

**Cause.** Any lost mark ended the run before the replacement was recorded, also one that the source had never had.

**Fix.** Only a mark of the source prevents the replacement. One that only the destination has is reported after it.

**Test.** `TestCopyBackLeavesNoCopyIfANewerPushStaysLost`
