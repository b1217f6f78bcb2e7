# CL1: a lazy `status` understates the number and age of unsaved commits

**Found by** the tester of clients.

**How it showed.** With deferred history, only the newest unsaved commit counted, so the monitoring check passed during a conflict.

**Cause.** If the search reached an absent commit, `status` reported only the head.

**Fix.** It walks the local commits from the head and from the saved heads, in the order of their generations. The age is the minimum over
all unsaved commits.

**Test.** `TestLazyCloneCountsTheUnsavedCommitsOfAFullOne` fails on 0.3. The script passes.

**Cost.** `status` reads every unsaved commit, which is the whole history without a remote.
