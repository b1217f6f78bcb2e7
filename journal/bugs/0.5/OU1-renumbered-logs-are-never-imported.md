# OU1: logs that were renumbered more often than `min-age` were never imported

- **Found by** the independent check of 9dcd9345.
- **How it showed.** 53 of 200 lines were in no commit, with a healthy watcher.
- **Cause.** A file's age is that of its status change time, which each rename resets.
- **Fix.** The watcher follows recent files by inode, so a rename keeps their age. A file with the name of an append-only log and a number or date has no minimum age. A log that is new at its path is read at once, and not at the next interval.
- **Test.** `TestFileThatIsRenamedMoreOftenThanMinAgeIsImported`, `TestLogThatRotatesAtEachScanLosesNoLine`.
