# CN6, OU10: a passing fault, or a recreated directory, stopped imports until a person acted

- **Found by** the independent check of 9dcd9345.
- **How it showed.** A growing log became a permanent conflict after its disk was read-only for 3 s, or was mounted late over a directory with one file. So did the files of a `current/` that an instrument creates for each run.
- **Cause.** One failed write of a marker made a directory count as read-only for good. A directory without the expected marker lost every fact about its files, although it had no sign of another clone either.
- **Fix.** A directory whose marker is intact counts as marked once a probe shows that it is writable again. For a directory that could have a marker and has none, or that returns with its last one, the record keeps the former
  versions. The watcher takes such a file if its key still has that version, and the history lacks the file's content. A log needs no search, since its earlier versions are its first segments. An empty file is exempt: the model found two power losses that each left one. A first marker is now also
  durable in the clone before it is written, so a kill does not make it look foreign.
- **Rejected.** Comparing modification times, since `cp -r` of a backup gives new ones. The same rule for `bkv import`, whose user can pass `--force`.
- **What remains.** A restored copy without markers replaces the key if no import has ever read that content, as it does if it is copied over the file. A run that repeats the exact bytes of an earlier, but not the last, run conflicts until the next run. The search reads a tree path for each commit that has written the key.
  Another clone that imports a directory while it is read-only for both leaves no sign. `TestKnownIssueImportDuringAReadOnlyPeriodLeavesTheMarkerValid` is expected to fail.
- **Test.** `TestRecreatedDirectoryConflictsOnlyIfItWouldUndoAChange`, `TestLogContinuesAfterItsDiskWasMountedLate`, `TestEditAfterOneFailedMarkerNeedsNoDeclaration`.
