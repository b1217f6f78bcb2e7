# KB23: two ways in which a loss escapes healing

**Found by** the review of self-healing, by reading.

## A killed push hides a short pack: fixed

**How it shows.** A restore leaves a pack shorter than its committed length. Its owner appends to it, and is killed before its check. The sizes are then
plausible, so `remote status` reports `ok` until a scrub or `repair` hashes those bytes. Both restore them from the other server or a clone.

**Fix.** `remote status`, `verify --quick` and each rollback hash the last committed table and record of a pack with a lock or uncommitted bytes.

**Tests.** `TestAppendOfAKilledPushDoesNotHideAShortPack`, the former expected failure, `TestQuickVerifyFindsAShortPackBehindUncommittedBytes` and
`TestRollbackKeepsTheUncommittedBytesBehindAShortPack`.

**Cost.** Two reads for each such pack, and a backward read of `lengths` to its last entry. Bit rot in those bytes is reported as a loss too,
and sets no stale flag ([WP2](bug-WP2-bit-rot-flags-the-server.md)). A pack of an earlier epoch is still left to the scrub, since a repair keeps its corrupt files.

A push or a step reads 4 to 8 MiB back at most, and beyond that seals the pack and leaves its bytes to `maintain`
(`TestPushLeavesAPackWhoseLastEntryIsFarBackToALaterCheck`). The reads of `remote status` and `verify --quick` have no limit.

**Tried.** With the simulation's small limit for replays on that read, uncommitted bytes stayed in 7 of 2,000 schedules. In a full `verify`, the check reported unreferenced slices as a loss.

## A late end of a repair clears the flag of a backup: does not happen

The entry does clear the flag. But it also quotes the repair's durable position, which follows its copies. A backup that lacks one of those entries lacks that position, so the
replay sets `DamageOffset`, and every client treats the server as lost. `TestLateEndOfARepairDoesNotReturnItsBackupToService` appends the entry to a backup from before each
copy, and a read of that server alone exits 8. A backup with the whole record and older packs has short packs, like any other.
