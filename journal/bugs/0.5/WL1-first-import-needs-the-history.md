# WL1, CN3: above 10,000 commits, a lazy clone never imported a new or renamed directory

- **Found by** the independent check of 9dcd9345.
- **How it showed.** Each file was a permanent conflict. Below that limit, a first import downloaded every commit's tree.
- **Cause.** The search for a deleted key ignored the key index. A renamed directory's own marker was taken for another clone's.
- **Fix.** The search asks the local trees, then the key index, and then downloads the history, without a limit. A marker that any binding expects is this clone's. A first import on 19,992 commits now stores 16 KB.
- **Test.** `TestFirstImportOnALongHistoryAsksTheKeyIndex`, `TestRenamedDirectoryIsImportedOfflineAfterEviction`.
