# TF8: two daily imports exit 9 (one case open)

**Found by** the tester of the file fixes.

**How it showed.** (a) A subdirectory whose deletion was imported came back, and its files were conflicts. (b) A log that is rotated
before each import, and is open inside a line, is skipped each time.

**Cause.** (a) Its old ID stayed recorded. (b) A program that deletes a table and pauses while it writes it again leaves the same file,
and its first lines must not replace the complete value.

**Fix.** (a) The ID goes with the last recorded file. (b) is open: the import refuses, names the file and loses nothing. The rotated
file is no evidence either, since a program may rename a table to a backup before it writes it again. The rotated files, or a second import, save the lines.

**Test.** `TestSubdirectoryWhoseDeletionWasImportedCanReturn` fails on the first fix. `TestRotatedLogWithOpenWriterIsImportedAtOnce` is
an expected failure. The script passes (a) and fails (b).

**Cost.** None.

**After 0.4.** `--append-only` declares the fact, and such a log is imported at once (`TestRotatedAppendOnlyLogWithOpenWriterIsImportedAtOnce`). Undeclared, (b) stays open.

**Review after 0.4.** Accepted as a limit. See [fault-test-review.md](../fault-test-review.md#after-release-04).
