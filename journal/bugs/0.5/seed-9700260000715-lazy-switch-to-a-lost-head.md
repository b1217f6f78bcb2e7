# A lazy `switch` to a lost, unsaved head reports corruption (open)

**Found by** the simulation, seed 9700260000715.

**How it showed.** `switch` exited 8 with "a pack of SERVER is incomplete", and named the intact server.

**Cause.** The clone had fetched a partial push, whose only server then got an empty disk. `switch` creates the local branch at the fetched head, and first downloads its unsaved objects, which no server has.
The refusal is right, since the clone's own commits would depend on them. The class of the error and the server in its message are not.

**Not tried.** The [fix for a sync and a pull](seed-9000230002037-lazy-merge-of-a-broken-partial-push.md) fetches again, which `switch` never does. It could name the lost head, and advise a fetch.

**Test.** `TestKnownIssueLazySwitchToALostUnsavedHeadReportsCorruption`.
