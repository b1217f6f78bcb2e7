# UG21: the keys of a lost tree node cannot be written again

**Found by** the author of the fix of KB12.

**How it showed.** After the loss of a leaf that the head still uses was accepted, a write of a key in its range exited 8.

**Cause.** A write replaces the leaf, and needs its other entries for that.

**Open.** `TestKnownIssueKeyInALostTreeNodeCannotBeWritten`. Nothing says which other keys the leaf had. A write that took it for empty would
turn their exit 8 into exit 7, and a merge in a clone that has the leaf would delete them.
