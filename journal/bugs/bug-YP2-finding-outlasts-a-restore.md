# YP2: after a restore and a repair, a lab keeps `saved: false` (one case open)

**Found by** the tester of the later fixes of restores.

**How it showed.** The restored backup was older than the last repair. It was a regression of the fix of [YO7](bug-YO7-new-epoch-ends-a-finding.md).

**Cause.** The finding waited for a pass of the scrub in a later epoch, and the repair had reused an epoch number.

**Fix.** After a new epoch, the finding also ends once a pass has ended after it.

**Test.** `TestFindingEndsAfterARestoreToAnEarlierEpochAndARepair` fails without the fix. The script passes.

**Cost.** That pass may have hashed the slice before its corruption, or a wrong clock may date it too late. The report then ends early.

**Open.** A repair leaves no such evidence if `buckets/` is deleted after it, or if release 0.1 runs it. Ending the finding without a cursor hid real corruption (YQ1).
`TestKnownIssueFindingOutlastsARepairWhoseScrubCursorIsDeleted` is the expected failure.
