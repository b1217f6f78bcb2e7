# N50: a lazy sync exits 8 after a killed push is collected

**Found by** seed 9700033000080, and on the real programs by the independent check of 9dcd9345.

**How it showed.** A power loss removed a fetched entry, and `remote gc` its upload. Two syncs exited 8, although nothing saved was lost.

**Cause.** A readable entry was taken for a durable one. [provisional-entries.md](../../provisional-entries.md) has the options and the cost.

**Fix.** A fetch restarts after a new collection count, a sync fetches again if its merge misses an object, and only a head that was known to be durable is reported as a corruption.

**Tests.** `TestLazyCloneSavesItsCommitAfterTheUploadOfItsFetchedHeadIsCollected`, `TestFetchRestartsAfterTheUploadOfAProvisionalHeadIsCollected`.
