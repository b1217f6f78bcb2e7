# XP7: `repair` restores an accepted loss on only one server

**Found by** a tester of the newest fixes. It is a regression of [UG20](bug-UG20-push-on-a-lost-tree-node.md).

**How it showed.** `repair` in a clone with every object exited 0, and `verify` still named an accepted loss. A second `repair` restored it.

**Cause.** A commit is restorable only once a server has the tree nodes of its parents. The scrub checked both in one batch, before it restored the parent.

**Fix.** A full repair that has replaced something tries the incomplete commits again, parents first.

**Test.** `TestOneRepairRestoresAChainOfIncompleteCommits` fails without the fix. The script passes.

**Cost.** Such a repair checks each incomplete commit once more.
