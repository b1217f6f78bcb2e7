# UG4: a lab with one new commit cannot sync across a gap

**Found by** the tester of the fix of KB12.

**How it showed.** After the loss of a pack, `sync` exited 8 in each lab that was behind and had committed, although its merge base was certain.

**Cause.** The check of the merge base allowed for any commit of the other side to be a hidden ancestor of the gap.

**Fix.** A commit of a local branch that the clone has neither fetched nor sent an entry for cannot be one.

**Test.** `TestUnpublishedCommitIsMergedAcrossAGapWithUnknownParents`. The script failed before, and passes.
The test fails if every commit counts as published.

**Limits.** A commit for which the clone has sent an entry since the loss is still refused. A clone cannot know that a copy of itself has pushed a commit.
