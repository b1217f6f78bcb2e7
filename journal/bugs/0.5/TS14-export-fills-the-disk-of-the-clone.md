# TS14: an export job filled the disk of its clone, and never completed

- **Found by** a test of 8ab3b144: 40 MB of calibrations, and a clone on 32 MB with `max-size`. The watcher exited at each attempt, and so imported nothing either.
- **Cause.** An export stores every download in the clone, under one pin.
- **Fix.** The job downloads only while the disk has room, and skips the other keys. It then collects and continues. A value that never fits is reported, and tried again after 20 times the duration of its attempt.
- **Rejected.** Admitting files by their sizes, which refuses compressible or mostly local ones that fit. Downloading past the store, which needs a second cache within the watcher's memory, and loses the copy for an outage.
- **Wrong guess: each download may take one object while any space is free.** Concurrent ones then exceeded the disk by 0.2 MB. They now wait for each other.
- **Wrong guess: the order does not matter.** A value that never fits took the room of a small one in every attempt. Values whose size exceeds the room are now written last.
- **Among those, one that never fits still excluded a compressible one.** A watcher writes three at a time, so behind three oversized values it failed in 120 of 120 attempts. No stored size is known before the download.
  Each attempt now writes a random one first, and alone, so it takes as many attempts on average as there are such values (`TestOversizedValueDoesNotExcludeACompressibleOne`).
- **Wrong guess: an export can leave the reserve of a collection.** That grows with `max-size`, so 1,000 bytes were refused beside 9 MiB of free space. An export may now always take half of that space.
- **Cost.** Only where the disk is too small: the directory has both versions between the parts, each part compares the earlier files again, and the collection reads the values back from each server.
- **Tests.** `TestSmallExportPassesTheReserveOfALargeClone`, `TestExportThatExceedsTheDiskOfTheCloneProceedsInParts`.
