# Freeing a clone's space

## Problem

A lab's disk only filled. The local store had no way to delete a record, and every write skips an object that is already stored, so a deletion races with each writer.

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| A writer that reuses an unreachable object | a pin for the commands that write before they lock, and a removal count that fails a commit if the pin's file was deleted | A grace period, as in git, is a guess about time. A pin until `Close` would let a watcher block every collection. |
| What proves that a server has a value | reading and hashing it, by the strict lookup of a push's read-back | The saved head proves only that it was there. A table entry misses bit rot, and the clone is then the last copy. |
| When the servers are read | before any lock, and the objects are classified again afterwards | Under the locks, a slow link would stop imports for minutes. |
| How space is freed | drop the index entries in one commit, then copy and delete one pack at a time | Punching holes is not portable, and leaves the size unchanged. One commit for each pack rewrites the index each time. |
| The number of a deleted pack | never reused | An open reader would take the new file for a restored backup. |
| Which nodes go | one that owns no remaining object, where the newest commit decides the owner | My first plan evicted old nodes freely. The values behind them would then look unreachable, and be freed without a read-back. |
| Age | the first commit that has the value | The position in the packs changes with each compaction. |
| A dropped commit of a full clone | removed, with the commit graph | The graph implies a closure, so a later fetch of the same commit would skip its objects. A lazy clone keeps every commit, since deferred history may lead to it. |
| Earlier file versions | dropped above the limit, once their import is saved | They form a chain through every import, which grows for ever. Their absence was already a conflict. |

A commit that `reset` has dropped stays while it is the origin of a recorded file version. Freeing it would turn the next import of that directory into conflicts.

## Checks

`TestKillOrPowerLossAtEachFileOperationLosesNothing` found that a lazy clone's unflushed downloads were not counted. `TestGCSchedules` adds collections to the
simulation's schedules, also beside other commands and with kills and losses, and compares each freed object with the durable bytes of each server.

Of 700 schedules, two failed. In seed 9700000000332 a full clone had pushed a merge as the leader of other syncs. No ref or seen head of its own led to that merge, so `gc` freed it as
unreachable, and the only server then lost it. A full clone now keeps every merge. Why the seen heads lacked it was not examined, nor why the repair that followed gave a recovered branch
an incomplete closure. In seed 9700000000257 a zeroed reply to a concurrent fetch was stored as a corruption, so `gc` refused to run. [Both causes](format-3-salvage.md#rows-of-the-known-issues) were outside `gc`, and the zeroed reply was a wrong guess.
