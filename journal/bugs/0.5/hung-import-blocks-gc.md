# A hung import blocked `gc` and the reload of `watch.toml`

- **Found by** a review of the lab service after release 0.5.
- **How it showed.** Beside one unresponsive mount, the clone of a lab with other imports outgrew `max-size`, and an edit that removed that import had no effect.
- **Cause.** An import pins every object from its start, and a reload waited for all jobs.
- **Fix.** The import of a directory releases its pin after a minute without an entry or a byte, and takes it again at the next one. It fails only if objects were removed in between, which the store counts.
  A reload waits at most 10 s for the old jobs, whose cancelled context prevents a later commit.
- **Rejected.** Cancelling a scan after a fixed time, which starves a large file. Cancelling after a time without progress, which fails a slow scan although no collection has run. A probe of the directory, which a cached attribute or a submount deceives.
- **What remains.** An export pins only after it has listed its directory and created its lock file, so a mount that hangs between two exports blocks nothing (`TestExportThatHangsAtItsDirectoryDelaysNoCollection`).
  One of staged changes still pins first, since a `put` and a collection would otherwise free its tree (YM5, `TestHungExportKeepsItsStagedValues`).
  From then on it keeps its pin (`TestKnownIssueExportThatHangsAtAFileBlocksACollection`). An expiring one would let each collection abort an export that waits a minute for a download, or hashes a large file. A mount can also hang while the import holds the write lock to check and mark its directories.
- **Tests.** `TestHungImportDelaysACollectionOnlyForItsTimeout`, `TestCollectionWaitsForASlowImport`, `TestConfigIsReloadedBesideAHungImport`. They block a callback, and use no real mount.
