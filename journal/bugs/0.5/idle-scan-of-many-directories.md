# An idle scan of 25,000 directories takes over a second of CPU time (open)

- **Found by** an independent test: 1.3 to 1.8 s for 100,000 files, against 0.5 to 0.8 s in one directory, on a busy machine.
- **Cause.** A profile on tmpfs shows 1.15 s for each scan. The walk takes 0.37 s, the `lstat` of the files 0.17 s, and the checks of the markers before and after the walk 0.31 s. The walk reads each marker too.
- **Not changed.** The three reads show a directory that is replaced during a scan. Dropping the last one for a scan that has read no file would save about 0.2 s, but that scan also records listings, and no model covers the shortcut.
  One `stat` of each directory is redundant, which is about 3%.
- **Test.** None, since no test measures time.
