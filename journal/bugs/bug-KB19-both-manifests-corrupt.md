# KB19: corruption of the manifest and its copy undoes commits silently

**Found by** the developers of release 0.3, as a known fault.

**How it showed.** If both files lost their last edits, the store opened at an earlier commit.

**Cause.** Two histories left the same bytes. In one, a writer syncs its pack and is killed before its edit; the store must open. In
the other, the commit completes and both files are then truncated; it must not.

**Fix.** The side file `last-commit` is written after each synced commit. A manifest that is behind it is exit 8, at `Open` and before
any commit or truncation of a pack. It needs no fsync, because a marker that is behind only detects less. A related single fault is
fixed too: a changed version digit in `manifest` is corruption that the copy repairs.

**Test.** `TestTruncationOfBothManifestFilesIsReported` was the expected failure, and now also opens the killed writer's store.
`TestOpenStoreDoesNotOverwriteACommitThatBothManifestFilesHaveLost` fails without the fix. `TestCorruptVersionDigitLosesNothing` fails on 0.3.
`TestUnknownFormatVersionIsRefused` changed only that digit, so it now checks the three states that a newer release can leave.

**Changed fault tests.** `TestRestoreInPlaceIsAReplacement` and `TestFetchRestoresCommitsThatOnlyTheCommitGraphLists` modelled a restore by putting
back the two manifest files, which is now this bug's fault. They put back the marker too, and assert the same.

**Cost.** Two reads and one unsynced write of a small file for each commit. A backup that copies the manifest before a commit and the marker
after it opens only once the marker is deleted, as the error says. If all three files go back, that is a restore, which no format detects.
