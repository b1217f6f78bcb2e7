# XP6: a push writes a lost tree node back, and exposes a loss that is not listed

**Found by** a tester of the newest fixes.

**How it showed.** After an accepted loss, a lazy lab set a key back to a large earlier value, and synced. Full clones, `repair` and the replacement of a server then exited 8.

**Cause.** The check of the reuse path found an ancestor's root unreadable, and the push wrote it again like any corrupt object. That root led to a lost leaf.
[UG20](bug-UG20-push-on-a-lost-tree-node.md) had rejected sending such a node alone.

**Fix.** Of the objects whose loss has been accepted, that step writes only blobs. Whole values and whole commits are restored as before.

**Test.** `TestPushRewritesNoLostTreeNodeThatHidesALostValue` fails without the fix. The script passes.

**Cost.** If such a node has been restored and rots again, only the scrub replaces it.
