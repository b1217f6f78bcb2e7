# WG4: a clone that was moved under 0.3 counts as a restored backup

**Found by** the tester of the latest fixes of files.

**How it shows.** The clone was once copied with `cp -a`, and then imported a growing log daily with 0.3. After the upgrade, each import skips that log until `--force`.

**Cause.** The fix of [UW2](bug-UW2-restored-clone-of-release-0-3.md) takes a store whose files were modified before their birth for a copy, whatever its record says.

**Why it is open.** A backup that `rsync -a` refreshes has the same files and times, and trusting it would undo a revert. The refusal is the safe answer. No fix was built.

**Test.** `TestKnownIssueMovedCloneOfRelease03LosesItsVersions` is the expected failure.

**Ended after 0.4.** It is now the upgrade step of every clone of release 0.3, and not a fix: one `import --force`. `TestRecordOfRelease03NeedsOneForcedImport`.
