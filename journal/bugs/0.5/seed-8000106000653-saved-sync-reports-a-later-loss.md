# Seed 8000106000653: a saved sync exits 8 beside an intact server

**Found by** the simulation.

**How it showed.** A sync had saved its commit on both servers. Another clone then flagged one, and the sync exited 8 with that server's loss. The first report blamed the lazy clone, which has no part in it.

**Cause.** After a new epoch, a sync ends by comparing the clone's other heads with the servers (`RestoreLostHeads`). It omitted that if a server was unusable before, but failed if one became unusable meanwhile.
A refused connection at that moment gave exit 4 in the same way.

**Fix.** The comparison is postponed in both cases, as long as one server is usable. It is not recorded as done, so a later sync repeats it.

**Cost.** None.

**Tests.** `TestSavedSyncSucceedsIfAServerFailsDuringTheComparisonOfOtherHeads`.
