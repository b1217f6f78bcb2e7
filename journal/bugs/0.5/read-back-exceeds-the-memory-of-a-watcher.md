# The push of a log's copy took 121 MiB in a watcher

- **Found by** an independent test, with a freed log of 256 MiB that was created again.
- **Cause.** The push reads back every chunk of the copy, and held 512 of them for each server.
- **Fix.** A watcher starts with 16 objects, and sizes each further batch to 4 MiB by the previous one. The hashes are in random order, so that predicts well. The peak is 34 MiB.
- **Cost.** Large chunks take a batch for each 4 MiB, and small objects one more batch than before. Other commands are unchanged.
- **Rejected.** A fixed small batch, which multiplies the round trips of small objects. A temporary file, which makes a push depend on `TMPDIR`.
- **Test.** `TestReadBackWithSmallBuffersHoldsFewLargeObjects`.
