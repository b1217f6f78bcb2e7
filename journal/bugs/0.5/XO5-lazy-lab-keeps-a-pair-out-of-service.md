# XO5: one lazy lab keeps a restored pair out of service

**Found by** an independent tester, in two of three restores of both servers with labs running, on a remote with 3,000 pushes.

**How it showed.** `repair --admit` exited 8 for a lab's commit, and advised `--accept-loss`, although that lab had every object. No lab could save until a person ran `repair` there.

**Cause.** A step that finds both servers stale restores the heads of its clone, and lists the others as lost. `restoreHead` gave up in a lazy clone whose graph lacked the head, and a head above deferred history is never in the graph. The tests' lazy clones had short histories.

**Fix.** If the clone's own commits lead to the server's head of that branch, the upload builds on that head (`findDeferredBase`). Otherwise the step reads the history from the stale servers, as a leader's already did, provided that the clone has the objects which the head adds.

A later tester found that a lab which had merged `main` still failed once `main` had moved on: the upload knew only the last move of another ref. A lazy clone now searches the earlier moves of each ref that it tracks.

**Remaining.** A commit that reuses a value which only the servers have is not restored by a step, but by `repair` in that clone.

**Cost.** The second case holds the commit graph in memory, once for each such lab.

**Test.** `TestStepOfALazyLabRestoresItsHeadAboveDeferredHistory`. The tester's script passes.
