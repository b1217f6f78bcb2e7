# YM3: one failed fsync of a directory made the clone's own marker foreign

- **Found by** an independent test, which injected EIO with `strace`.
- **How it showed.** The import or export exited 0. From then on each changed file of that directory was a conflict, so a growing log was never saved again.
- **Cause.** Any error counted as a marker that was not written, so the clone expected the old one, although the directory had the new one.
- **Fix.** After an error the marker is read again, and counts as written if it is the new one. If a power loss undoes it, the files conflict, which loses nothing.
- **Rejected.** Expecting both markers, which would trust an older copy of the directory. Failing the command, by which one directory would stop all others.
- **Test.** `TestMarkerWhoseSyncHasFailedStaysValid`.
