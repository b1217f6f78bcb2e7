# TS1: `status` printed `Saved on origin` without a file whose directory was renamed during its walk

- **Found by** a test of 8ab3b144, which moved a finished run from `incoming/` to `done/` beside `status`.
- **Cause.** One walk is no snapshot: it misses an entry that moves from an unlisted directory to a listed one, and it ignored a listed file that had disappeared.
- **Fix.** After the walk, each directory is examined again, and those that have changed are listed again, until none has. A directory younger than the resolution of timestamps is compared by its names.
  One that still changes in the tenth round is reported as not saved, which covers the files below it. For the import's own directory that is an error, since a script would not take `.` for a parent.
- **Rejected.** Repeating the whole walk, or every file of a changed directory: a large directory that gains one file a second would never be complete. Later rounds look up only the new files.
- **Wrong guess: a known name needs no second look.** A finished file that was renamed over a saved one was still missed. Later rounds then compared each file's inode.
  A copy over a saved file, followed by a deletion, changes no inode, and perhaps no listed directory. So any directory that has changed since the start now repeats the whole walk once, with each file's size and times.
- **Cost.** One more `stat` for each directory, and a hash in memory for each entry. Beside a busy instrument, each file is examined twice.
- **Tests.** `TestListingFindsAFileThatIsCopiedOverAnExaminedOne`, `TestListingFindsAFileThatIsRenamedOverAListedOne`, `TestListingFindsAFileThatMovesDuringTheWalk`, `TestListingReportsADirectoryThatKeepsChanging`.
