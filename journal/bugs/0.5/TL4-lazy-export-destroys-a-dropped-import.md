# TL4: a lazy clone's `export` destroyed the only copy of a file whose import was dropped

- **Found by** an independent tester of 9dcd9345.
- **How it showed.** After `reset --hard` and a fetch with a deferred history, `export --delete` deleted the file with exit code 0.
- **Cause.** `isDropped` took the failure of its local search for the answer that a ref contains the commit.
- **Fix.** A file is kept unless a ref is shown to contain its import: locally, for each ref by itself, and then with downloads.
- **Test.** `TestLazyExportKeepsFileWhoseImportWasDropped`.
