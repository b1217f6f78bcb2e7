# YG1: if a pair needs the repairs of two clones, the refused push gets the branch

**Found by** the tester of the fixes of GP11, XS3 and XS5.

**How it showed.** In the case of XS5, a value of the last saved push was corrupt too. One repair exited 8, and the next left `main` at the refused push.

**Cause.** The last saved head had no closure, so the first repair copied the refused one to the other server.

**Fix.** The newest of the last 64 saved heads that has its closure replaces it. Without any, XS5 remains.

**Test.** `TestRefusedPushDoesNotGetTheBranchIfTheLastSavedHeadIsIncomplete` fails without the fix. The script passes.

**Cost.** Up to 64 attempts at a copy.
