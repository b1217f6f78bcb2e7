# KB23: two ways in which a loss escapes healing (one is open)

**Found by** the review of self-healing, by reading.

## A killed push hides a short pack: open

**How it shows.** A restore leaves a pack shorter than its committed length. Its owner appends to it, and is killed before its check. The sizes are then
plausible, so `remote status` reports `ok` until a scrub or `repair` hashes those bytes. Both restore them from the other server or a clone.

**Test.** `TestKnownIssueAppendOfAKilledPushHidesAShortPack`, an expected failure. It also checks that `repair` heals the server.

**Options, none of them built.** Reading the size before the append adds a round trip to every push, and only narrows the fault: a restore between that reply and the
append changes no reply. Never reusing a pack gives two files for each push. A rollback could hash the last committed slices of the pack that it seals. That
would find this loss one lock timeout later, and is the fix to try. It cannot help `remote status` before that:

| history | the right health |
|---|---|
| The pack is intact, and a push has appended n bytes and is paused. | `ok` |
| The pack lacked its last k bytes, and a push has appended n + k bytes and is paused. | `lost` |

Both have the same length record, checkpoints, locks and file sizes, which is all that `remote status` reads. Only committed bytes differ, as after
bit rot, so an answer would have to hash the last upload of every push in progress.

## A late end of a repair clears the flag of a backup: does not happen

The entry does clear the flag. But it also quotes the repair's durable position, which follows its copies. A backup that lacks one of those entries lacks that position, so the
replay sets `DamageOffset`, and every client treats the server as lost. `TestLateEndOfARepairDoesNotReturnItsBackupToService` appends the entry to a backup from before each
copy, and a read of that server alone exits 8. A backup with the whole record and older packs has short packs, like any other.
