# YQ5: on a pair, the refused push gets the branch if the winner has lost an object

**Found by** the tester of the last fixes.

**How it showed.** As [YG1](bug-YG1-failed-repair-copies-a-refused-head.md), but the corrupt value was that of the push whose entry was lost. The saved pushes ended under `recovered/`.

**Cause.** No saved head has a closure in the first repair, which so copies the refused one to the other server. The next avoids a split.

**Why it is open.** It was found too late for a tested fix, and none was tried.

**Test.** `TestKnownIssueRefusedPushGetsTheBranchIfTheWinnerIsIncomplete` is the expected failure.

**Closed later.** `repair` now gives a branch only to a proven head: see [unproven-heads.md](../unproven-heads.md).
