# GU6 (a): `blame` of one cell listed every cell

- **Found by** the independent check of 9dcd9345.
- **How it showed.** It ran out of memory at 1 GiB on a matrix of 2,000 by 2,000 cells.
- **Cause.** `Blame` built a location for each cell before it selected one.
- **Fix.** `VisitElements` passes each element to the selection.
- **Test.** `TestBlameOfOneCellDoesNotListEveryCell`.
