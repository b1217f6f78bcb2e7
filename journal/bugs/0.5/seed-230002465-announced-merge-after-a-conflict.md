# The checker refused a merge that the sync's error had announced

**Found by** the simulation, seed 230002465.

**How it showed.** A leader published the commit of a sync that had ended with a conflict.

**Cause.** The checker was wrong. The leader had claimed the offer before the cancellation, and then needed 1.7 s for its push. The author waited for two takeover delays, and
ended with "another sync may still merge the commit that this clone has offered". [The promise](../../../docs/guarantees.md) has had that exception since before release 0.5, and the checker lacked it.

**Fix.** The checker accepts such a merge if the error has said so, and the leader was running at that time. A leader that starts later must still see the cancellation.

**Test.** `TestSchedules`. The tests of `internal/transfer/offers` check that a cancellation without a claim is confirmed.
