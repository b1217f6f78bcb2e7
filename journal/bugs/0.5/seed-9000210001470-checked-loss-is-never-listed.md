# A lost unsaved move was never listed, because its first check came too early

**Found by** the simulation, seed 9000210001470 at bd42babe.

**How it showed.** One server had lost the upload of a partial push, which later pushes had superseded. `verify` failed after 1,600 steps, and `remote status` took that server out of service again after each return.

**Cause.** When the scrub found the slice, the broken move was still the server's last, so the step could list nothing. It stored the slice in `buckets/checked-losses`, which spares later steps the comparison of both records.
Five seconds later a catch-up superseded the move, but no step looked again. The returns to service compared too few moves to see it, which is [a known issue](seed-7000106001005-old-unsaved-move.md) that relies on the scrub.

**Fix.** The file also names the broken last moves, and counts only while each is still the last. It is now `buckets/checked-lost-slices`, since release 0.5 would overwrite it otherwise.

**Cost.** While such a move exists, each step reads the end of its record. Checking again in every step would compare all records each time.

**Test.** `TestStepListsALostUnsavedMoveThatIsSupersededAfterItsFirstCheck`.
