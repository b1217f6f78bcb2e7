# TC2: the order of the clones' repairs decides what is restored

**Found by** an independent tester, on 9dcd9345.

**How it showed.** Both servers lost two pushes. If the author of the first repaired before the clone with the second, its value stayed lost, and the advice was `--accept-loss`.

**Cause.** The check started at the last heads only, and ended at the lost commit. The first author's commit was behind that.

**Fix.** While objects are missing, the salvage also restores what the clone has of the broken refs' earlier heads, and of the heads that it tracks.

**Test.** `TestRepairsOfTheClonesRestoreEverythingInAnyOrder`
