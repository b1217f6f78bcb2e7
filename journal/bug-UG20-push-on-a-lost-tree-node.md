# UG20: a push on top of a lost tree node is a new problem

**Found by** the author of the fix of KB12.

**How it showed.** An old clone pushed a child of a commit whose tree node was accepted as lost. `verify` then had a problem that was not accepted.

**Cause.** The closure check of a commit compares its tree with those of its parents, so it needs their nodes.

**Fix.** The push sends such a parent again, if its clone has every object that the parent adds.

**Test.** `TestPushOnTopOfALostTreeNodeSendsItsCommit` fails without the fix.

**Cost.** Each push of a child of that commit sends it again.

**Open.** A lazy clone that has the node, but not all values of that parent, sends nothing more. `repair` in that clone ends the problem
(`TestKnownIssuePushOfALazyCloneNeedsALostTreeNode`).
A full clone has the same problem if its commit replaces a lost node that the parent has only inherited
(`TestKnownIssuePushReplacesAnInheritedLostTreeNode`). No fix was tried. One is to send every lost node that the comparison with the parents reads.

**Leads.** 300 random histories ran on the real programs: two servers, two full and two lazy clones, a lost value, node, commit or pack,
`--accept-loss` in an empty clone, 13 more steps and a replacement. Every `--accept-loss` exited 0 within its limit of 40 s, and no lab read a wrong value of its own keys.
10 histories failed:

- In 4, `verify` had a new problem after later pushes, which looks like this bug.
- In 2 more, with a lost node, the replacement stayed out of service. The cause was not examined.
- In 3, the `sync` of a lazy clone exited 8 for a missing object. Two of those clones had a head under `kept/`.
- In 1, after the loss of a pack, the local `verify` of a new full clone reported two missing objects.

`log --key` exits 8 at a gap, as any comparison with a lost commit does.
