# VL5: `status` counts the commits of a saved tag as unsaved

**Found by** the third tester of the clients.

**How it showed.** In a lazy clone, a new branch at an old tag had unsaved commits "since 1970", so the monitoring check failed.

**Cause.** Only branches counted as saved heads, and the history between the branch and the tag was deferred.

**Fix.** A tag counts too, with the same evidence as a branch.

**Test.** `TestStatusCountsTheCommitsOfASavedTagAsSaved` fails without the fix.

**Limit.** `status` contacts no server. So a deferred commit that was named by its hash, and that no known history connects to a saved ref,
still counts as unsaved until the next `sync`.
