# YG2: `--accept-loss` leaves the branch at a refused push

**Found by** the tester of the fixes of GP11, XS3 and XS5.

**How it showed.** As YG1, but the loss of the value was accepted.

**Cause.** Only the last saved head could replace the refused one.

**Fix.** That of [YG1](bug-YG1-failed-repair-copies-a-refused-head.md).

**Test.** `TestRefusedPushDoesNotGetTheBranchIfTheLastSavedHeadIsIncomplete` fails without the fix. The script passes.
