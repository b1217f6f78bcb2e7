# C3: a push of several branches is rolled back on every attempt

**Found** by the tester of the core.

**Showed as** repeated uploads and exit 6, "the server's refs keep changing", while another lab pushed.

**Cause.** The last parts of a branch were left uncommitted, as its last slice follows soon. But that slice was committed only after all
branches. Their packs were idle for the lock timeout, and the other lab sealed them.

**Fix.** `runWithCommits` commits verified slices on a timer, during the whole upload, the wait for the other server, and a read-back.

**Tests.** `TestPushOfSeveralBranchesIsNotRolledBackWhileItMakesProgress` failed before with that message. `repro_push_rolled_back.py` passes.

**Cost.** At most four more entries in each lock timeout, and none for a push that takes less than 15 s.
