# TS1: `status` printed `Saved on origin` without a file whose directory was renamed during its walk

- **Found by** a test of 8ab3b144, which moved a finished run from `incoming/` to `done/` beside `status`.
- **Cause.** One walk is no snapshot: it misses an entry that moves from an unlisted directory to a listed one, and it ignored a listed file that had disappeared.
- **Fix.** After the walk, each directory is examined again, and those that have changed are listed again, until none has. A directory younger than the resolution of timestamps is compared by its names.
  One that still changes in the tenth round is reported as not saved, which covers the files below it. For the import's own directory that is an error, since a script would not take `.` for a parent.
- **Rejected.** Repeating the whole walk, or every file of a changed directory: a large directory that gains one file a second would never be complete. Later rounds look up only the new files.
- **Wrong guess: a known name needs no second look.** A finished file that was renamed over a saved one was still missed. Later rounds now compare each file's inode.
- **Cost.** One more `stat` for each directory, and a hash in memory for each entry.
- **Tests.** `TestListingFindsAFileThatIsRenamedOverAListedOne`, `TestListingFindsAFileThatMovesDuringTheWalk`, `TestListingReportsADirectoryThatKeepsChanging`.
