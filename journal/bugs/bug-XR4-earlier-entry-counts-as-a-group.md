# XR4: after a sync of release 0.3, a push exits 6 for a group that never existed

**Found by** the tester of the fixes of remotes.

**How it showed.** Every push had one branch. After a checkpoint and alternating outages, a lab's commit reached no server.

**Cause.** The first fix of [XC2](bug-XC2-earlier-entry-hides-a-group.md) gave an entry of an earlier release before the checkpoint an unknown group size, and a push refused that.

**Fix.** That part is undone, so one case of XC2 is open.

**Test.** `TestEntryOfAnEarlierReleaseDoesNotStopAPushThatSplitsNone`.
