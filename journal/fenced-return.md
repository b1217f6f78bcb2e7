# The fenced return to service, and what it hashes

## Problem

A return to service excluded no other healer (N3), and counted bytes that were only readable (DV4, N4). The remedy is a fence in every record, but those of
`remote gc` had already made each later pull read megabytes (CO5). Whether a directory needed a whole hash was inferred, wrongly in both directions (LG2, LG3).

## Who fences what

| option | result |
|---|---|
| The healer fences `state` on the stale member. Whoever writes the returning snapshot there fences every record. | The design review's prototype. By reading, it livelocks a fleet: every client that finds the snapshot on only one server completes it, so each would fence 3,000 records, and 24 of their barriers void each other's base. |
| The healer fences `state` on both members. Only the first entry of the snapshot follows a fence of the records. | Chosen. After that entry every healer finds the snapshot, so a copy of it needs no fence. It costs 200 bytes on each `state` for each replaced head. |

## Fences that do not accumulate

A quiet record needs no second fence, if the first is durable and is nobody's base. The old fence was a base for its author.

| option | result |
|---|---|
| Read from the cached end | It helps no new clone, which must find the entry behind all fences. |
| Trust a file time older than the writeback delay | Time would decide what is true. |
| Append one byte to sync the fence | An fsync for each record in each pass, and the record still grows. |
| A derived file with the positions of the fences | One more file, which each reader must check against the record anyway. |
| The padding follows the anchor, and a receipt follows the acknowledgement | Chosen. The record itself shows both facts. |

The first fence of a record now takes a read and two appends instead of one append, and 208 bytes instead of 200. Each later one takes a read. Release 0.5 reads such records,
and counts the receipt as 8 invalid bytes, like a barrier. With 600 tags, a pull of one commit reads 10 KB after each of six collections; it read 1.1 to 7 MB, and reads 4 KB without any.

## A late append without its fsync

| option | result |
|---|---|
| An empty append to sync the data file | A server is not assumed to sync one. |
| Trust the pack's index file | A pipeline sends it before the data is acknowledged. |
| Write every recent data file again | Needless: a writer that has given up never appends to that pack again, so only the last slice is at risk. |
| Write the last slice of each data file again that has changed within two minutes | Chosen. It costs one more listing of the member, and only if that has kept its identity. No file stays recent, so the copies end by themselves. |

## Seeding

A bit in the snapshot would be missing after an admission by release 0.5. The epochs of the entries cannot tell a seed of a once-seeded server from a backup. But each server gets
a snapshot in an entry with its own nonce, so the two `state` records already store which is a copy of the other (`ReadOrigin`). A directory without any earlier snapshot falls back to the epochs.
If both servers have been replaced since the seed was taken, it counts as a restored backup, and only the scrub hashes its old files.

## Wrong guesses

- A full repair first compared the listings too, to end the status `behind` of LG5. It then copied unreached slices after a salvage, so a second repair was no longer idle.
- Each step of a return appended a barrier to both `state` files. By calculation that is 48 KB in a fill of 33 hours, which every push would read. A client now appends one for each snapshot to the member in service.
  My first change omitted those of the stale member too, so a rollback to an earlier step during the last one returned it without its data (`TestRollbackToAnEarlierStepDuringTheLastOneVoidsTheReturn`).
