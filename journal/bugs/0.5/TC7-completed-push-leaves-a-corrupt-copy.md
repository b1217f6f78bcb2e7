# TC7: completing the partial push of another lab leaves a corrupt copy

**Found by** an independent tester, at 9dcd9345.

**How it showed.** The copy to the lagging server met a corrupt value. The sync sent the commit again to that server only, and exited 0.

**Cause.** A server that had the head only repeated its move, unless an upload of this clone was discarded.

**Fix.** A move whose slice is excluded needs a new one. So does a move of the same head if the other server gets it from a new upload, which a directed test showed for an early upload.

**Cost.** None for an ordinary push. In that case both servers get a move instead of one a repeat.

**Tests.** `TestPushOfAnotherLabsPartialHeadReplacesItsCorruptCopy`.
