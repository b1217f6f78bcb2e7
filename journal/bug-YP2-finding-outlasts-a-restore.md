# YP2: after a restore and a repair, a lab keeps `saved: false`

**Found by** the tester of the later fixes of restores.

**How it showed.** The restored backup was older than the last repair. It was a regression of the fix of [YO7](bug-YO7-new-epoch-ends-a-finding.md).

**Cause.** The finding waited for a pass of the scrub in a later epoch, and the repair had reused an epoch number.

**Fix.** After a new epoch, the finding stays only if the cursor shows that its last complete pass precedes the finding.

**Test.** `TestFindingEndsAfterARestoreToAnEarlierEpochAndARepair` fails without the fix. The script passes.

**Cost.** As before the fix of YO7, any later epoch ends the finding if the cursor shows no complete pass, or one that a wrong clock dates after it.
A `repair` by release 0.1 may not end it. The lab's own `verify` does.
