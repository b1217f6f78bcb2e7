# CN5, US5: a backlog above the free space saved nothing

- **Found by** the independent check of 9dcd9345.
- **How it showed.** The watcher filled the disk and exited at each start. After an outage had filled the disk, no collection had room for its copy.
- **Cause.** One scan was one commit, whatever `max-size` and the disk allowed.
- **Fix.** [Batches](../../file-states.md#batches) that fit both, with a reserve for the collection. A file that cannot fit fails by itself. A collection keeps less if the disk is short, and skips a pack whose copy does not fit.
- **Test.** `TestBacklogIsSavedInBatchesThatFitTheDisk`, `TestOutageLeavesRoomForTheCollection`, `TestFirstBatchAnnouncesTheWholeScan`, `TestLaterBatchOfAForeignSubdirectoryRestoresNoDeletedKey`.
