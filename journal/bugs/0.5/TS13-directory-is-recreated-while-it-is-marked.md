# TS13: a directory that was recreated during a scan conflicted for good

- **Found by** a test of 8ab3b144, in about 1 of 30 recreations beside a busy watcher.
- **Cause.** The substitute for a marker was computed from the path after the marker's write. It could describe the new directory, which then passed for the old one without its marker.
- **Fix.** The directory's identity is read before the write.
- **A second case,** which the same script then showed: a directory that was replaced during its first import had no binding, and only one with a binding counted as recreated. Now both do.
- **Tests.** `TestDirectoryThatIsRecreatedWhileItIsMarkedCountsAsRecreated`, `TestDirectoryThatIsRecreatedDuringItsFirstImportCountsAsRecreated`.
