# XT3: a running watcher ignores that its clone was shared

**Found by** the second tester of the fixes of clients.

**How it showed.** It replaced `manifest` with mode 0644, and a colleague's `put` exited 1. It was a regression of the fix of XN5.

**Cause.** The mode of `.bkv` was read once.

**Fix.** It is read at each creation.

**Test.** `TestNewFilesOfAGroupCloneAreWritableByTheGroup` now shares an open clone, and fails without the fix.

**Cost.** One `stat` for each created file and each lock.
