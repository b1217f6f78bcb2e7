# CN1: after a power loss, the watcher pushed an empty file over the saved one

- **Found by** the independent check of 9dcd9345, on ext4 with a forced shutdown.
- **How it showed.** A result had 0 of 7,013 bytes on the servers, and an append-only log 4,096 of 14,007.
- **Cause.** The import made a file's base durable while the file itself was only in the page cache. The bytes that the power loss left differed from the base, and so were an edit.
- **Fix.** `Source.SyncFiles` syncs each changed file and its directory before the import takes the write lock: one by one up to 256 files, and otherwise with `syncfs` where that is
  equivalent. A file whose sync fails is skipped as `unreadable`. `bkv import` reads every file, and syncs only those whose versions are new.
- **Test.** `TestPowerLossAfterAnImportIsNoEdit`, `TestFileThatCannotBeSyncedStopsNoOther`.
