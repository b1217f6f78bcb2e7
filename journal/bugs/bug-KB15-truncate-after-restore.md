# KB15: a push that is paused across a restore can be truncated (open)

**Found by** the author of the rollback, by reading.

**How it shows.** A push pauses before its entry. Another client seals its pack, and sends a truncate. A restore removes the seal. The push commits and exits 0, and the
truncate then arrives. `verify` exits 8, and `repair` in the pushing clone restores the data.

**Test.** `TestKnownIssueTruncateFromBeforeARestoreCutsAPausedPush`, an expected failure on a single server.

**Why no fix exists while rollbacks truncate.** Each client has two histories with the same replies.

| client | history 1 | history 2 |
|---|---|---|
| the rollback | No restore follows its last read, so it must truncate. | A restore follows that read, so it must not. |
| the push | Nobody has sealed its pack, so it must be saved. | A restore has removed the seal, and a truncate is in transit. |

The push could send its data again after every pause. But no promise may depend on a clock, so any push may have been taken for paused, and the second upload as well.

**So truncation is a choice.** An [append-only server](../../docs/setup.md#protect-saved-data-from-a-stolen-key) refuses the truncate, and has no such fault while its
attributes are set. A repair after the restore seals the pack, and a pair records the seal's position on the other server.
