# A rollback truncated a reached slice after a restore had removed its seal

**Found by** the simulation, seed 9000220000862.

**How it showed.** A single server lost a slice that a move reached, although no fault had removed it.

**Cause.** A rollback seals a pack, reads its end, and truncates an unfinished slice. A disk snapshot was restored in place between the seal and those reads, and removed the seal.
A copy of the clone then appended to the pack, and saw no seal. The rollback took that append for the unfinished slice, and truncated it.

**Fix.** The rollback reads the seal's metadata again after its reads, and truncates nothing if the seal is gone. A restore after that request is the limit KB15.

**Cost.** One request. The first version sent it alone, which gave a push with a reset a sixth round trip, and failed `TestRoundTripCountAfterAResetDuringAnAppend`.
It is now the last request of the batch that reads the marker, and is repeated after further reads. It is also repeated on a server without pipelines, which can reorder that batch: a second reader showed that my version without that had the bug again.

**Test.** `TestRollbackTruncatesNothingAfterARestoreHasRemovedItsSeal`.
