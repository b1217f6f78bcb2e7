# The scrub keeps a lost slice that no move reaches any more (open)

**Found by** the simulation, seed 9700300008120.

**How it showed.** Half an hour after the last fault, `maintain` exited 8 for a slice without an intact copy, although `verify` had passed. No saved push had needed that slice.

**Cause.** The scrub had listed a slice of a partial push as lost, and a restore had removed that push from the only record that had it. The list outlived the restore and the return to service.
`retryLost` visits each listed slice again, and does not ask whether a move still reaches it. A full `repair` clears the list, which ends it in the test's scenario.

**Not tried.** Dropping a listed slice that no move reaches. On a large remote that needs the [walk of all headers](seed-9000104000189-finding-of-an-unreached-slice.md), and a wrong answer would let `remote gc` delete a last copy.

**Test.** `TestKnownIssueScrubKeepsALostSliceThatNoMoveReachesAnyMore`.
