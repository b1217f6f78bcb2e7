# GP7: `verify` and `remote status` report a loss after a power loss that lost nothing

**Found by** the simulation, in seed 900318264 at ff6d2b0.

**How it showed.** `verify` exited 8 for a missing commit. `remote status` called the server lost in the same situation.

**Cause.** Both look for the clone's heads in the history of the server's. One of those had an unsynced entry. A power loss removed it during that search,
and another client rolled its pack back.

**Fix.** As in a listing of refs, the search starts again if the length record no longer has such an entry.

**Test.** `TestSearchForLostHeadsAcceptsAnEntryThatVanishes` fails for both commands without the fix.

**Cost.** One more read of the length record before a missing commit is reported.
