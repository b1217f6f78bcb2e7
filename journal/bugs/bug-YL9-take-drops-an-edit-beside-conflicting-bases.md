# YL9: `take` drops a third lab's clean edit if another head's bases conflict

**Found by** the sixth tester of the clients.

**How it showed.** The bases of the current branch and lab 04 conflicted on a table. Taking `ours` also dropped lab 03's edit of another row, with exit 0.

**Cause.** `checkCleanEdits` skipped a key if the rule could not merge it as a whole.

**Fix.** `checkCleanEditsByPairs` then refuses to drop the edits of a head that merges with each of the others. So it does if a version is above 32 MiB, or if a head has
removed or corrupted the rule of a base (`TestResolutionKeepsCleanEditsIfAHeadDisablesTheRule`).

**Test.** `TestResolutionKeepsCleanEditsBesideConflictingBases` fails without the fix. The tester's script passes.

**Cost.** A merge of each pair of heads, for such a key. Taking a value above 32 MiB among several edited ones needs `--discard-clean-edits`.
