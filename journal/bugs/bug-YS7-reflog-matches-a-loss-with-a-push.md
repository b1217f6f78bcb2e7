# YS7: `reflog` takes a partial push for the accepted loss that returns to its commit

**Found by** a tester of the newest fixes.

**How it showed.** The `urls` of the accepted loss named one server.

**Cause.** Since the fix of [XS4](bug-XS4-reflog-repeats-a-copied-move.md), moves matched by their heads alone.

**Fix.** If both servers have an accepted loss with that head, those match only each other.

**Test.** `TestReflogDoesNotMatchAnAcceptedLossWithAPartialPush` fails without the fix. The script passes.

**Cost.** None.
