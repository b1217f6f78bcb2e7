# UG22: a commit that was pushed after a loss is not merged across its gap

**Found by** the author of the fix of UG4.

**How it showed.** A lab that was behind the gap pushed its commit to another branch. Its `sync` of `main` then exited 8.

**Cause.** The parents of the gap are unknown, and only a commit that was never pushed is known not to be among its ancestors.

**Fix.** A push reads the accepted losses before it publishes anything. It then stores, in the clone's list, that its unpublished commits are no ancestors of the known gaps.
A descendant needs no line of its own. `TestCommitThatWasPushedAfterALossIsMergedAcrossItsGap` also pushes a fetched ancestor of the gap, whose merge stays refused.
A commit that was pushed between the loss and its acceptance gets no such line, and its merge is still refused: for the clone, the lost commit may have merged it.

**Considered.** A clone could record which commits were unpublished when it first read the gap. That misses the commits that it makes later, and those cannot be told
from fetched ancestors of the gap without a record of which commits the clone has made. A wrong guess would merge with too old a base, and bring deleted keys back.
