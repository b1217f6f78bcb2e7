# YO6: a lazy lab that syncs too early never pushes its tag back

**Found by** the tester of the operator's tools.

**How it showed.** After a restore, the lab synced before the author of the tagged commit. Its later syncs exited 0, and the tag stayed missing.

**Cause.** A head whose objects are missing moves to `kept/`, and only `repair` tried it again.

**Fix.** A sync pushes such a tag back once a remote branch that the clone tracks includes its commit.

**Test.** `TestLazyCloneSyncsItsLostTagOnceABranchHasTheCommitAgain` fails without the fix. The script passes.

**Cost.** Until then, each sync compares that commit with the tracked branches. A tag on no such branch still needs `repair`.
