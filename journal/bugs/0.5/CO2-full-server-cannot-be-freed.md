# CO2: a full server cannot be freed

**Found by** the independent check of 9dcd9345.

**How it showed.** `remote gc` could have freed 47 MiB, but it and `maintain` always exited 1.

**Cause.** A collection must append a snapshot and two fences for each record. A failed push deleted `reserve` for the seal of its rollback, and later pushes took that space.

**Fix.** No push or read frees the reserve for a seal or for the copy of a snapshot. Maintenance still may, and clients of 0.5 do, so a second file, `collection-reserve`, serves only a collection that frees more than it appends. It has a block for each record, since tags of equal size all need a new block in the same run. A collection truncates it in sixteenths, because concurrent pushes would take all of a deleted file.

| option | outcome |
|---|---|
| Only keep pushes from the reserve | The step that each failed push starts frees it too, and so does every lab with 0.5. |
| One file, whose second half is for collections | 0.5 deletes the whole file. |
| Delete derived files first | The index files of the abandoned packs are too small, and the retention of lost pushes reads the object index. |
| Delete without fences | An entry in transit could name a deleted slice (I2). |

A server that was already full before its first step of this release has no such file. Any 1 MB that the operator frees there serves the same purpose for 600 refs.

**Cost.** None for a push. One more stat in each step, and 16 MiB on each server for 3,000 refs, which steps write once in appends of 512 KiB. If a seal does not fit, the torn bytes of a failed push stay until a step.

**Tests.** `TestCollectionFreesAFullDiskAfterOtherWritesHaveTakenTheReserve`, `TestFullDiskIsRolledBack`.
