# GP13: a discarded `recovered/` branch keeps a lab from pushing anything back

**Found by** the variant of the simulation of [GP11](bug-GP11-intact-commits-behind-a-lost-header.md). It needs no lost header.

**How it showed.** After an accepted loss, a full lab with every lost object kept four heads under `pending/`, and its `remote status` exited 8.

**Cause.** The loss had moved a branch and its `recovered/` branch to the commit without keys. The lab pushed the head to that `recovered/` name again.
That was refused, and all lost heads go in one push.

**Fix.** If that branch is at an unrelated commit, the head gets the `recovered/` branch of that branch.

**Test.** `TestFetchPushesBackAHeadWhoseRecoveredBranchWasDiscardedToo` fails without the fix. The seed passes with it.

**Cost.** The commit can get two such branches.
