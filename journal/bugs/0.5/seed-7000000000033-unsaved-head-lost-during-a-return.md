# Seed 7000000000033: a return gives a lost, unsaved head a `recovered/` branch

**Found by** the simulation, once a change of the leases had shifted the seeds of CI.

**How it showed.** A healer merged the heads on a stale server. A second restore in place removed the slice of that merge, and its entry landed afterwards. A later `maintain` kept that head under `recovered/`, and returned the server with it (I5).

**Cause.** A return checks the heads that only the stale member has once, and stores that. A later loss shows in the listings only if the other member has the slice. The copy for the `recovered/` branch trusted the member's own move.

**Fix.** Before a stale member's diverged head is merged or kept, the headers and trailers of its own moves are read again. A broken one is replaced as in the first check.
Starting that check again instead was rejected: a member that is hashed whole keeps its finished pass, and would never have found the slice.

**Cost.** Two reads for each unsaved slice of a diverged ref, and the comparison of its two records.

**Test.** `TestUnsavedHeadThatIsLostDuringAReturnGetsNoBranch`. Without the fix, that repair exits 8.
