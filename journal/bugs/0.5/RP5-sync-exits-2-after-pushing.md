# RP5: a sync exits 2 after it has pushed part of a backlog

**Found by** a review of the fix of [CN7](CN7-backlog-above-max-push-size.md). Release 0.5 does not have it.

**How it showed.** A sync published the commits before an oversized one, and exited 2, which means that nothing has changed.

**Cause.** `reportEarlierPushes` did not know of the pushes of ancestors.

**Fix.** That sync exits 1, and names the last pushed commit. The next one changes nothing, and exits 2.

**Test.** `TestSyncSavesOnlyTheCommitsBeforeAnOversizedCommitOrScan`.
