# N52: a saved sync exits 1 for a later conflict of the servers

**Found by** the independent check of 9dcd9345.

**How it showed.** A sync in a crowd saved its commit before it pulled. Two other pushes then reached one server each, and conflicted. The sync exited 1, and said that its commits were saved.

**Cause.** Its pull merged both heads. Exit 4 would say that nothing was published, so the conflict lost its class.

**Fix.** Neither of those heads is saved, and their merge base has every commit that is. The sync fast-forwards to it, confirms it by the usual push, warns, and exits 0, as if it had ended before those pushes. The next sync reports the conflict.
If that is no fast-forward, as after a concurrent local commit, or there are several merge bases, the sync still exits 1 with its true message.

**Rejected.** Exit 4, which the expected-failure test also accepted: it breaks the promise that a conflicted sync's commit is not published.

**Test.** `TestSavedSyncLeavesALaterConflictOfTheServersToTheNextOne`.
