# MR10: `take` drops a clean edit that the current branch has pulled

**Found by** generated histories, after a lead of a tester of merges.

**How it showed.** `main` had merged two labs, and a third conflicted with one of them. A merge of all three that took the third lab's whole value
exited 0 without the edit of the lab that was in no conflict. On a branch that had merged neither, it exited 2.

**Cause.** The check of clean edits looked only at what each head had changed since it diverged from the current branch.

**Fix.** `listDiscardedHeads` also takes each head's change since it diverged from the taken side. The head is in no conflict if it merges with
the new value, and with each other head alone.

**Test.** `TestWholeValueKeepsAnEditThatTheCurrentBranchHasPulled` and `TestTakeDiscardsNoCleanEditFromAnyHead` fail without the fix. Of 3,000 generated
histories, 150 dropped such an edit before. One still differs from the model: its current branch had edited the disputed row, so it takes part in that conflict.

**Not a bug.** A lab edits a cell, a second lab pulls and overwrites that, and a third changes the cell too. On its own branch the first lab conflicts
with the third, so `take` may drop its other edits. On `main` its overwritten edit is in no conflict, and `take` exits 2.

**Cost.** For each head whose edit the value lacks, up to one merge of that key with each other head. An edit that the current branch has reverted
also needs `--discard-clean-edits`, while its branch is among the merged ones.
