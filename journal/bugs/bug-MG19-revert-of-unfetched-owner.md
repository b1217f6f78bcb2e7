# MG19: `revert A..B` undoes a commit of a branch that was never fetched

**Found by** the author of the fix of MG11, by reading.

**How it showed.** Lab 18 starts from a commit below the head that lab 17 pushed. A clone that has fetched only lab 18 reverts
`BEFORE..lab/18`, and undoes lab 17's commit too, with exit 0.

**Cause.** The record names only heads, and the moves to heads that the clone lacked were skipped.

**Fix.** `ListArrivals` reads those histories into an overlay. Refs only move forward, so a ref whose newest head has no commit of the range
needs no other look-up, back to a forced move.

**Test.** `TestRevertedRangeLeavesTheCommitsOfAnUnfetchedBranch` was an expected failure.

**Cost.** For each unfetched ref, its commits down to its base with the range are downloaded, one ref after another. A head that no server can
supply, as after an accepted loss, counts as having none of the commits: otherwise every later range would be refused.
