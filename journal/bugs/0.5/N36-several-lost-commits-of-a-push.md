# N36: a lab cannot sync across several lost commits of one push

**Found by** the independent check of 9dcd9345.

**How it showed.** Two commits of one push were lost, and the loss accepted. A lab at the head before that push got "the merge base is unknown".

**Cause.** The acceptance inferred the ancestors of a lost commit only if it was the only one of its push. The commits of a slice are adjacent, so one bad sector usually takes several.

**Fix.** If the upload links only to the previous head, and has one commit for each generation between the two heads, its longest path needs all of them. Each lost one then gets the previous head as a certain ancestor.

**Left.** With a merge in the push, or without the table, nothing shows which lost commit descends from the previous head: any of them may be a root.
The record still proves that the new head does. Using that needs an edge from a readable commit, which the graph and its indexes can only give to a lost one, and a wrong merge base loses edits silently. That was not built.

**Tests.** `TestLabSyncsAcrossSeveralLostCommitsOfALinearPush`. `TestKnownIssueLabCannotSyncAcrossAGapWithUnknownParents` now has a merge, and is still expected to fail.
