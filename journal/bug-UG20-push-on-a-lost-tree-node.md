# UG20: a push on top of a lost tree node is a new problem

**Found by** the author of the fix of KB12.

**How it showed.** An old clone pushed a child of a commit whose tree node was accepted as lost. `verify` then had a problem that was not accepted.

**Cause.** The closure check of a commit compares its tree with those of its parents, so it needs their nodes.

**Fix.** The push sends such a parent again, if its clone has every object that the parent adds.

**Test.** `TestPushOnTopOfALostTreeNodeSendsItsCommit` fails without the fix.

**Cost.** Each push of a child of that commit sends it again.

**Open.** A lazy clone that has the node, but not all values of that parent, sends nothing more. `repair` in that clone ends the problem
(`TestKnownIssuePushOfALazyCloneNeedsALostTreeNode`).
