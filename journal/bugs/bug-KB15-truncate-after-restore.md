# KB15: a push that is paused across a restore can be truncated

**Found by** the author of the rollback, by reading.

**How it showed.** A push pauses inside its append, and a disk snapshot is taken. Another client seals the pack, and sends a truncate. The snapshot is restored without a rename, which
removes the seal. The push resumes and exits 0, and the truncate then arrives. `verify` exits 8, and `repair` in the pushing clone restores the data.

**Fix.** Another client rolls a pack back only after it has not grown for the lock timeout, so the writer has been without progress for as long. An append that has had no progress for 45 s
no longer counts, and its slice gets a side file, which no truncate reaches. A process that runs abandons an append after 30 s anyway, so this costs only a paused push anything.
The time is that of the wall clock, which also runs during a suspend. `TestTruncateFromBeforeARestoreCutsNoPausedPush` failed before.
Over OpenSSH, a push that was stopped for 61 s inside its append wrote the side file, and one that was stopped for 5 s did not. That run is no proof: the program before the fix
also wrote one, since it happened to abandon the append after the pause.

| option | result |
|---|---|
| A side file after an append that took longer than the lock timeout | Rejected by calculation. In a storm, or on a slow link, ordinary appends take that long, and would all be sent twice. |
| Poll the size of the pack during a long append | It also covers a connection that progresses while one pack does not. But the replies queue behind the data, which gives false pauses in a storm. |
| **A side file after a pause of the connection** | Chosen. It needs no request and no timer. |
| The seal on both servers | It needs no clock, but protects only a pair, whose second copy survives anyway. It adds a request to each push. |

**What remains is a limit** (model-labelled check, by a model that wrote neither the rollback nor the first argument). Without a clock, each client has two histories with the same replies.

| client | history 1 | history 2 |
|---|---|---|
| the rollback | No restore follows its last read, so it must truncate. | A restore follows that read, so it must not. |
| the push | Nobody has sealed its pack, so it must be saved. | A restore has removed the seal, and a truncate is in transit. |

The restore undoes every write of the rollback, so only the request in transit is left, and none of the seven operations has a condition. It is harmless only if its path holds no saved byte.
The rollback must name the file that has the torn bytes, and without a rename or a link, the push can move them only by sending them again. So either every push sends its slice twice, or no other writer truncates.

The limit thus needs a rollback that comes too early by the writer's clock: after a step of the server's clock, with a shorter `BKV_LOCK_TIMEOUT`, or beside a virtual machine whose clock was stopped.
`TestKnownIssueTruncateFromBeforeARestoreCutsAPushAfterAClockStep` is that history. A delete of `remote gc` has the same two histories, if the snapshot precedes the new collection count on every server. A
side file cannot help there, since a push resumes uploads of any age. An [append-only server](../../docs/backups.md#protect-saved-data-from-a-stolen-key) refuses both requests, and a restore that renames makes them fail.
