# TR1: an earlier release truncates a retained pack

**Found by** the tester of the repair fixes.

**How it showed.** A `sync` of 0.1, 0.2 or 0.3 removed the last copy of a saved push.

**Cause.** They ignore the marker.

**Fix.** `repair` copies the uncommitted bytes into the marker, and a later `repair` reads them from there.

**Test.** `TestRepairUndoesTheRollbackOfARetainedPack`. In the script `repair` now exits 0. The script still exits 1, since it also looks
for the value in `packs/*.data` before that repair.
The test fails if `ProtectRetainedPacks` does nothing.

**Cost.** Retained bytes are stored twice. There is no copy before the first repair, beyond 1 GiB in one run, or where the server refuses
the write; the last two give a warning.
