# XP4: `--accept-loss` fails on commits that inherit a lost root node

**Found by** a tester of the newest fixes.

**How it showed.** With merges of empty commits, it exited 8 with "no ref has moved", and took up to 7 runs.

**Cause.** A lazy clone's upload of several commits first downloads all their roots, and failed if one was lost. A commit with the tree of a parent does not need its root.

**Fix.** That download ignores lost objects. The walk of each commit still reports those that it needs.

**Test.** `TestAcceptedLossRebuildsCommitsThatInheritALostRootNode` fails without the fix. The script passes.

**Cost.** None.
