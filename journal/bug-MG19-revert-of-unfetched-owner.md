# MG19: `revert A..B` undoes a commit of a branch that was never fetched (open)

**Found by** the author of the fix of MG11, by reading.

**How it showed.** Lab 18 starts from a commit below the head that lab 17 pushed. A clone that has fetched only lab 18 reverts
`BEFORE..lab/18`, and undoes lab 17's commit too, with exit 0.

**Cause.** The record names only heads. Whether an unfetched head contains a commit is unknown without its history.

**Fix.** None yet. Downloading the history of every earlier, unfetched head would settle it. Refusing whenever one exists would refuse every
range in a clone of a few branches.

**Test.** `TestRevertedRangeLeavesTheCommitsOfAnUnfetchedBranch` is an expected failure.
