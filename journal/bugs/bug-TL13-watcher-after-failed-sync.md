# TL13: after a failed fsync, the watcher never saves again

**Found by** a later tester of the local store and lazy clones.

**How it showed.** Every later sync failed, and the watcher kept running.

**Cause.** The store refused writes for good, but the watcher exits only for `ErrReplaced`.

**Fix.** That failure now matches `ErrReplaced` in every call that reads the state, so the watcher exits 1.

**Test.** `TestFailedSyncOfAPackAsksForANewStore` fails on 0.3. The script stops on the exiting watcher's last line, which has no
`msg`; a copy that tolerates that line passes.

**Cost.** Without a service manager, someone must restart the watcher.
