# N51: `remote gc` exits 8 without a loss

**Found by** seed 6000040001047, and on the real programs by the independent check of 9dcd9345.

**How it showed.** One collection read the entry of a killed push. A power loss removed it, and a second collection deleted the upload. The first asked for a repair.

**Cause.** A readable entry was taken for a durable one. [provisional-entries.md](../../provisional-entries.md) has the options and the cost.

**Fix.** Every step that ends with a corruption reads the snapshot again, and restarts if the collection count has risen.

**Tests.** `TestCollectionRestartsAfterAnotherDeletesAProvisionalUpload`.
