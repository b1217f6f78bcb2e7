# UG20: a push on top of a lost tree node is a new problem

**Found by** the author of the fix of KB12.

**How it showed.** An old clone pushed a child of a commit whose tree node was accepted as lost. `verify` then had a problem that was not accepted.

**Cause.** The closure check of a commit compares its tree with those of its parents, so it needs their nodes.

**Fix.** The push sends such a parent again, if its clone has every object that the parent adds. That missed lazy clones, and nodes that the parent
has inherited. So an upload also records each lost node and chunk list that its comparison reads, and reads it back from the server.

- Without the chunk list, it sends the new value whole.
- Without the node, it restores the lost and incomplete commits from the clone and the servers, and pushes again. If the node is still lost, it exits 8.

Sending the node alone was rejected: it can lead to lost values that no list names, and every full clone would then fail.

A repair made the same mistake. In a lazy clone with only a lost node or commit object, it took an accepted commit for one that must be restored, and
reported a new loss. Its closure check now ignores the clone's copies of lost objects, and requires a restoration only if that would pass the check.

That at first made `--accept-loss` fail in a clone with such a node (seeds 3000000900575 and 3000000902694 at 3ce44fb), so its rebuilds now apply the same rule.

**Test.** `TestAcceptLossInACloneThatAloneHasTheLostNodeOfAParent`,
`TestPushOnTopOfALostTreeNodeSendsItsCommit`, `TestPushOfALazyCloneRestoresALostTreeNode`, `TestPushReplacesAnInheritedLostTreeNode`,
`TestLazyCloneWithALostChunkListReplacesItsValue` and `TestPushOnALostTreeNodeThatHidesALostValueIsRefused`. The simulation now also destroys runs of
records, lets the labs continue their earlier branches, and then verifies the remote and replaces a server.

**Cost.** Such a push runs twice, and a lazy clone downloads what the restored commits add. A push that used to exit 0 and leave a problem can exit 8.

**Limits.** A push of an earlier release still leaves the problem, until `repair` runs in its clone. `log --key` exits 8 at a gap, as any comparison with
a lost commit does. Of 300 random histories on the real programs before this fix, 10 failed, and they were not run again.
