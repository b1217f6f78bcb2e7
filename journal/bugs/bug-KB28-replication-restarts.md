# KB28: a healing step restarts for ever

**Found by** the review of self-healing, by reading. A first attempt with one unbounded step did not reproduce it.

**How it showed.** One server is restored, and the other has a corrupt value that no scrub has found yet, followed by more pushes than one copy plan holds.
Bounded steps replay the record up to those pushes, delete their cursors, and start at offset 0 again.

**Cause.** Only the scrub's list of missing commits ended the restarts. The scrub comes after replication, so a step that timed out never reached it.

**Fix.** The cursor records that its replay is a restart. A bounded step that meets a plan that is too large in such a replay reports the heads as lost, and goes
on to the later phases. `repair` still always restarts.

**Test.** `TestShortStepsDoNotRestartAReplicationForEver`. Without the fix, work remains after its 150 steps.

**Cost.** None. Until the scrub has found the value, later steps can begin another replay, each of which ends.
