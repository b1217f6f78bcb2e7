# WS3: a second lazy clone cannot restore its commit on a lost leaf

**Found by** the tester of the fix of UG20, which had caused it.

**How it showed.** After a restore, one lazy lab accepted the loss of a leaf. `--accept-loss` in another, which had that leaf and had replaced it, exited 8.
With the first correction it exited 0, but no full clone could fetch the branch.

**Cause.** The rebuild read the leaf from its clone, and the closure check did not. So the lost value that the new leaf inherits was never listed.

**Fix.** Such a commit is stored as an incomplete one, with what it inherits from the leaf. Whatever of that has no copy is listed.

**Test.** `TestSecondLazyCloneRestoresItsCommitOnALostLeaf` fails without the fix.

**Cost.** The clone downloads the values of the leaves that the commit replaces, and of the whole tree if the parent's root is lost.
