# UG22: a commit that was pushed after a loss is not merged across its gap

**Found by** the author of the fix of UG4.

**How it showed.** A lab that was behind the gap pushed its commit to another branch. Its `sync` of `main` then exited 8.

**Cause.** The parents of the gap are unknown, and only a commit that was never pushed is known not to be among its ancestors.

**Open.** `TestKnownIssueCommitThatWasPushedAfterALossIsNotMergedAcrossItsGap`. A refused push does not have that effect
(`TestSyncCrossesAGapAfterARefusedPush`).
