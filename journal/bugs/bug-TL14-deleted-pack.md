# TL14: a long-running process appends to a deleted pack

**Found by** a later tester of the local store and lazy clones.

**How it showed.** Confirmed commits were gone when the process ended.

**Cause.** It kept its pack open for life, and ignored a missing path.

**Fix.** A pack is released once it is committed. Before each write and commit, the writer checks that the pack and its lock file are
still at their paths.

**Test.** `TestIdleStoreContinuesAfterItsPackOrLockIsDeleted` and `TestAppendingStoreFailsAfterItsPackOrLockIsDeleted` fail on 0.3. The
script passes.

**Cost.** A long-running process locks and opens its pack again for each commit.
