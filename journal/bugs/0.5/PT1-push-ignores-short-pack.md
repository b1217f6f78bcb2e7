# PT1: a push ignores that its own pack is short

**Found by** the independent check of 9dcd9345. Release 0.4 did not have it.

**How it showed.** One server's data file lost a saved push. Its author pushed a branch that does not descend from that push. The push exited 0, and the server stayed in service.

**Cause.** The append landed at another offset than planned. `writeOn` treated that like any failed append: it wrote the side file and retired the pack.
The presence check covers only the slices that the push links to.

**Fix.** The clone stores, for each server, the last slice of its open pack that a push has reported as saved or partial (`State.ReportedSlices`).
Whenever it writes a side file instead of an append, it also reads that slice's trailer, and an absent one takes the server out of service.

| option | outcome |
|---|---|
| Compare the file's size with the planned offset | An interrupted append hides the size, and a short file that healing has covered by range files would be a false loss. Not built. |
| Check the last acknowledged slice | Built first. It took a single server out of service for the loss of a killed push's upload, which a push simply sends again (`TestUploadThatLinksToALostSliceIsACopyOnlyIfItsParentHasOne`). |
| Check the last reported slice | Chosen. |

**Cost.** None for an ordinary push. After a failed append, one read of 20 bytes beside the side file: no further round trip or fsync.
A state of 0.5 names no such slice, so the check begins with the clone's second push after the upgrade.

**Test.** `TestPushOfAnUnrelatedBranchNoticesThatItsPackHasLostASavedSlice`.
