# Seed 9000104000189: the finding of an unreached slice outlives a sync

**Found by** the simulation, with `RollbackReplay` lowered to 1 byte.

**How it showed.** After a successful sync, `status` said "Not saved", and listed a server in `lost_servers`. That is a false alarm: no move reached the corrupt slice that the clone had read there.

**Cause.** `CheckCorruptions` drops such a finding only if `findReached` decides that no move reaches the slice. With records above `RollbackReplay`, 1 MiB by default, a bounded call returns nil in two cases:

- The stored inventory lacks more than that many bytes of records. The seed's sync ends with its read of the inventory, which fits this case. The seed still fails so at 5d267e08. Its slice is a part of an upload that no move names, which a clone's lookup reads after a `repair --accept-loss` has voided the inventory.
- A reached slice follows the corrupt one in its pack. The inventory has only the last slice of each pack, so a bounded step does not end that finding either.

**Fix.** If the bounded call decides nothing, the clone runs the header walk of a return to service, which is exact and resumable, and keeps its position in a local file.
Each transfer that writes, and each step, continues it for about 1 MiB or 16 batches. The finding ends when the walk does without having met the slice. A walk that meets it is not repeated.

**Cost.** Those reads, only in a clone with an undecided finding. They follow the push's verdict. The status stays `Not saved` during the walk, which at 1.5 TB takes thousands of syncs by calculation; `maintain` ends it at once.

| option | why not |
|---|---|
| Decide by the [gaps of the inventory](N49-bit-rot-before-a-saved-upload.md) | It takes constant time, but a gap can hold saved data: the parts of a slice whose header is lost, and [at the time](IV1-inventory-omits-linked-slices.md) the slices of omitted moves. It does not help with an outdated inventory either. |
| Keep the position and the result on the server | Any client could continue the walk, but a stored "unreached" would also end a later finding, after a move has come to reach the slice. |
| Store with a finding that no move had reached its slice | Only `verify` knows that. The seed's finding comes from a lookup. |
| Ask the object index, which has an entry for each slice | It is a hint, and still has the slices of broken moves, so neither answer decides. |
| End the finding after a later pass of the scrub has not listed the slice | It needs no person, but takes up to 40 days at 1.5 TB, and `status` is wrong until then. |

**Left.** A walk that exceeds one sync leaves the false alarm for that long. A fetch [no longer stores such a finding](seed-9000000000063-read-ahead-stores-a-finding.md), but `verify` and a lookup still can.
`TestKnownIssueFindingOfAnUnreachedSliceOutlivesASyncOnAVeryLargeRemote` shows the rest.

**Tests.** `TestSyncEndsTheFindingOfAnUnreachedSliceThatTheInventoryLeavesUndecided`, `TestSyncsContinueTheSearchForAnUnreachedSlice`, `TestSearchKeepsTheFindingOfAReachedSlice`, `TestRepairAndFullMaintenanceEndTheFindingOfAnUnreachedSlice`.
They get the unreached slice from a killed push and the finding from `verify`, where the seed has a restore and a sync.
