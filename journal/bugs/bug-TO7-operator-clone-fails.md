# TO7: a lazy clone of one server fails on an accepted loss

**Found by** the tester of the operator's tools.

**How it showed.** The first command of a server replacement exited 8 for an overwritten value.

**Cause.** The precautionary download of the nearest pushes required every object.

**Fix.** On a server with an accepted loss, it skips a push that lacks an object.

**Test.** `TestLazyCloneOfOneServerIgnoresAnAcceptedLoss` fails on 0.3. The script passes.
