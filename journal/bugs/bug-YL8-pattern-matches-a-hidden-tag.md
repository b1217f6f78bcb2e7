# YL8: `merge 'origin/lab/*'` also merges a tag named `origin/lab/17`

**Found by** the sixth tester of the clients.

**How it showed.** Someone had pushed such a tag on an experiment. The merge included the experiment, with exit 0.

**Cause.** `expandRevisions` matched every namespace, without the precedence of single names.

**Fix.** A pattern omits a tag that has the name of a branch or remote branch. `'tags/PATTERN'` still selects it.

**Test.** `TestPatternOmitsATagThatABranchHides` fails without the fix. The tester's script passes.

**Cost.** None.
