# UG22: a commit that was pushed after a loss is not merged across its gap

**Found by** the author of the fix of UG4.

**How it showed.** A lab that was behind the gap pushed its commit to another branch. Its `sync` of `main` then exited 8.

**Cause.** The parents of the gap are unknown, and only a commit that was never pushed is known not to be among its ancestors.

**Open.** `TestKnownIssueCommitThatWasPushedAfterALossIsNotMergedAcrossItsGap`. A refused push does not have that effect
(`TestSyncCrossesAGapAfterARefusedPush`).

**Considered.** A clone could record which commits were unpublished when it first read the gap. That misses the commits that it makes later, and those cannot be told
from fetched ancestors of the gap without a record of which commits the clone has made. A wrong guess would merge with too old a base, and bring deleted keys back.
