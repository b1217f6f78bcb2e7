# A filtered `log` and `blame` fail after an accepted loss

**Found** while writing `TestKnownIssueKeyIndexStopsAtALostTreeNode`.

**Symptom.** After `repair --accept-loss` of the root node of an old commit, `log --key`, `log --prefix`, `blame` and the log of a cell exited 8 with "missing object", for every key, in lazy and in full clones.
`blame` also did after the loss of an old value. The manual promises that `log` works.

**Cause.** They look the key up in the tree of each commit, and had a rule only for a lost commit.

**Fix.** A filter omits a commit only if it is known not to match. Otherwise it lists the commit, with a warning. A lookup that ends at a lost node returns that node's hash, so the commits that only inherit the node are omitted.
`blame` warns of each lost version, and gives its children its parents, so that a lost merge does not make its child the author of one side's lines.
Only `objectcache.ErrAcceptedLoss` counts, which follows a search: a restored object is used, and any other missing one is still an error.

The sources of a lazy log continued each other by a count of commits. The key index can now list fewer commits than a walk, so they continue after the last listed commit instead.

**Cost.** A lost root lists its commit and that commit's children for every key. If the check of the key index for a prefix needs a lost node, the log walks the history. A full clone asks the remote for the lost node, so it needs a server.

**Tests.** `TestLogAndBlameAfterTheAcceptedLossOfAnOldObject`, `TestBlameOfALogCrossesALostMergeAndALostPrefix`, `TestLogOmitsCommitsThatInheritALostLeaf`.
