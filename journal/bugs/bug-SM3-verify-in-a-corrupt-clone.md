# SM3: `verify` of an intact remote fails in a corrupt clone

**Found by** the simulation, with seed 900008358 at 5c5f486.

**How it showed.** `verify` exited 8 with a local object as the cause, and named the servers.

**Cause.** It read the clone's copies of commits to check that the servers still have the clone's heads.

**Fix.** If those are corrupt, the commits are read from the servers.

**Test.** `TestRemoteIsVerifiedInACloneWhoseCommitsAreCorrupt` fails without the fix. The seed passes.
