# Seed 7000106001005: a server returns with an old, unsaved move whose slice is lost (open)

**Found by** the simulation, with `ComparedMoveCount` lowered to 2 and `ReturnHash` to 1 byte.

**How it showed.** A restore removed the slice of a partial push, and kept its entry. A push sent those commits again, and two more moves followed. Steps then returned the server to service after another loss,
and the auditor found the first move neither complete nor listed as broken.

**Cause.** A bounded step compares only the last 64 moves of each ref with the other member's. The slice is on neither server, so the listings do not show it either.

**Effect.** No saved push reaches the slice, and [none can link to it later](../../ported-tests/review-of-healing.md). The same state is normal in service: a push that finds its unsaved upload corrupt sends it again, and
leaves the old move to the scrub, which lists it (`listUnsavedLosses`). In the seed, the server had served with that move for 35 s before it was flagged. So I9b holds, and the auditor asks more of a return than that.

**Fix.** None. Each option was judged by calculation or from the code, and none was built.

| option | why not |
|---|---|
| Compare both whole records | About 420 bytes for each push on each server: 21 GB at 25 million pushes, for a return that should take a minute. |
| Compare the moves since the inventory, and check that against the listing | The inventory has only the last slice of each pack, so it is not exact either. An admission voids it, and each step would read megabytes. |
| A push that sends an upload again flags the server | It costs a return to service for each corrupt unsaved upload, and misses a slice that is lost after its move was superseded, as in the test. |
| Each writer of a gap records it, in a file or in the move's *run start* | Two servers can also have one sequence in different slices, which the writer need not know. Release 0.5 would record nothing. |
| Exempt such a move in the auditor until the scrub has run | That is a weaker check. |

**Tests.** `TestKnownIssueServerReturnsWithAnOldUnsavedMoveWhoseSliceIsLost` is expected to fail.

**A second look** found one more option, and did not build it either. The push that finds its upload corrupt could list the old move as broken itself. The scrub raises the collection count when it does that, so that nobody relies on
the move any longer. A push that raised it would make every lab send its unsaved uploads again, and one that did not would keep the scrub from ever doing so.
