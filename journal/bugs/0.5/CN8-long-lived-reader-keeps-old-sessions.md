# CN8, CN9: a long-lived lazy reader reported false corruption or a false outage

- **Found by** the independent check of 9dcd9345, with the Python package.
- **How it showed.** After `bkv fetch` in another process, an open repository could not read the head of a killed push, nor fail over to a replaced server. A new process could.
- **Cause.** Its download sessions kept the seen heads and the store directories of their first use.
- **Fix.** After a failed download, the store compares the clone's stored state with that of its sessions. If they differ, it opens new ones and tries once more. An unchanged clone thus waits for no second timeout.
- **Test.** `TestOpenRepositoryReadsAPushWithoutANoteThatAnotherProcessHasFetched`, `TestOpenRepositoryFailsOverToAServerThatWasReplacedMeanwhile`.
