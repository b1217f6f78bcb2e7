# WR3: maintenance that overlaps a replacement returns the old server

**Found by** a tester of the operator's tools.

**How it showed.** A lab began to heal a server, and the creation of its marker was delayed until an operator's `repair` had admitted a replacement. That lab's syncs
then exited 0 on the old server, and the operator's exited 5. Nothing was lost.

**Cause.** Admissions were ordered by their epochs, and a late one had the same epoch or a higher one. Maintenance that had paused after its check of the
retirement also copied the replacement's marker to the old server.

**Fix.** Admissions have a generation, which outranks the epoch. Maintenance keeps it, and checks the retirement in the listing from which it takes it. `repair`
increments it with its admission, and again to confirm that, so it also outranks the late marker of a killed `repair`.
Skipping one epoch would not do: each failed attempt on the old server chooses a higher one.

**Tests.** The five cases of `TestLateAdmissionDoesNotReturnTheReplacedServer` and `TestMaintenanceThatPausesBeforeItsAdmissionLeavesTheReplacedServerRetired`
fail without the fix. The script passes.

**Cost.** Each `repair` lists the markers once more. It adds one empty directory on both servers for each server that has ever been admitted.
