# YL9: `take` drops a third lab's clean edit if another head's bases conflict

**Found by** the sixth tester of the clients.

**How it showed.** The bases of the current branch and lab 04 conflicted on a table. Taking `ours` also dropped lab 03's edit of another row, with exit 0.

**Cause.** `checkCleanEdits` skipped a key if the rule could not merge it as a whole.

**Fix.** `checkCleanEditsByPairs` then refuses to drop the edits of a head that merges with each of the others.

**Test.** `TestResolutionKeepsCleanEditsBesideConflictingBases` fails without the fix. The tester's script passes.

**Cost.** A merge of each pair of heads, for such a key. Every edit still counts as in conflict with a taken or current value above 32 MiB.
