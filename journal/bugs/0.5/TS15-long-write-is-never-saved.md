# TS15: a file was called saved, although its last write had outlasted the import

- **Found by** a test of 8ab3b144: one write of 96 MiB into a preallocated file took 7.6 s. 54 MB of the saved value were zeros, and `status` permitted the deletion of the file.
- **Cause.** Linux sets a file's times as a write starts. The scan read the file during that write, and the stat cache then matched for good.
- **Fix.** On Linux, a read first waits for the running write, by a seek that takes the inode's lock. That needs no access to the writer's process, which usually belongs to another user.
  Direct I/O does not exclude that seek, so the stat cache also omits a file with a known writer, for an hour after its last change.
- **Rejected.** No limit for open files, or the same rule for `append-only` ones: each scan would hash every open log.
- **Cost.** A scan waits for such a write. An open file is hashed by each scan during that hour, and `status` compares only 64 MiB of such files, and lists the others.
- **It was incomplete.** A test under the systemd unit's user saved 256 MiB of zeros from one direct write, since that watcher sees no writer. Where the kernel gives no answer, a file is now read again for a second for each MiB.
  A whole hour for each such file would hash every new one hundreds of times, and keep it from being deleted.
- **That was a regression under the unit,** where every file is another user's: three saved files of 50 MiB cost 8.6 GB of reads in 35 s, and were listed as unsaved. The unit now has `CAP_LEASE`, so the kernel answers.
  Without an answer, the file gets a provisional entry, which `status` ignores, and is read only once more, when that time has passed.
- **Older entries.** A stat cache of release 0.5 may have such a file, so none of its entries matches. The first scan after the upgrade reads every file.
- **What remains.** One direct write below 1 MiB/s that outlasts `min-age`, by a process that the watcher cannot see. `CAP_LEASE` ends that on a local disk. `TestKnownIssueSlowWriteOfAnInvisibleWriterIsCachedAsComplete` is expected to fail.
- **Tests.** `TestFileWithoutAVisibleWriterMayBeInAWriteThatItsSizeAllows`, `TestWaitForWritesOutlastsAWriteThatHasChangedTheTimes`, `TestFileThatItsWriterChangesWithoutItsTimesIsImportedAgain`.
