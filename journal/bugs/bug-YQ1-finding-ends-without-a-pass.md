# YQ1: an upgrade or a quick repair ends a finding if no pass of the scrub is complete

**Found by** the tester of the last fixes.

**How it showed.** As YO7, before the first pass or after a deletion of `buckets/`. It was a regression of the fix of YP2.

**Cause.** A cursor without a complete pass counted as a repair.

**Fix.** That exception is removed.

**Test.** `TestFindingOutlastsAQuickRepairWithoutAScrubCursor` fails without the fix. The script passes.

**Cost.** The open case of [YP2](bug-YP2-finding-outlasts-a-restore.md).
