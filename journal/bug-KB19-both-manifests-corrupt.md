# KB19: corruption of the manifest and its copy undoes commits silently (open)

**Found by** the developers of release 0.3, as a known fault.

**How it showed.** If both files lose their last edits, the store opens at an earlier commit.

**Cause.** Two histories leave the same bytes. In one, a writer syncs its pack and is killed before its edit; the store must open. In
the other, the commit completes and both files are then truncated; it must not. A third record would detect the loss of these two files, at
one more fsync for each commit. No format detects a restore of every file.

**Fix.** None is possible in this format, and the third record was not built. A related single fault is fixed: a changed version digit in
`manifest` is now corruption that the copy repairs.

**Test.** `TestTruncationOfBothManifestFilesIsReported` builds both histories, compares their bytes, and is an expected failure.
`TestCorruptVersionDigitLosesNothing` fails on 0.3. `TestUnknownFormatVersionIsRefused` changed only that digit, so it now checks the
three states that a newer release can leave.

**Cost.** Pushed commits are not affected.
