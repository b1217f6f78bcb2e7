# A full clone got a lost tree node again, but not the values behind it

**Found by** the simulation, seed 9000200001153 at 0ae622d0.

**How it showed.** After an accepted loss, a lab pushed a discarded head back. Another full clone fetched that, and its `verify` then reported a missing object until `repair`.

**Cause.** The push had the lost nodes of a commit that the reader already had. The fetch stored the parts with those nodes, and skipped a part whose sampled values it had.
The closure check covers only new commits. The search for restored objects, which does follow such nodes, ran only once for each snapshot, and a push writes none.

**Fix.** That search also runs when the number of lost objects that a full clone has changes. Each fetch of such a clone looks them up in its own index, and sends no request for that.

**Test.** `TestFullCloneDownloadsTheValuesBehindANodeThatAPushHasRestored`.
