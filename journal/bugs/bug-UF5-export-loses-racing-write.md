# UF5: an export loses a write that races with the replacement of its file (open)

**Found by** the fixer of `export`, as two limits of its design.

**How it shows.** (a) A program's `open` has resolved the path, and gets write access only after the export has deleted the old file. (b) Where files
cannot be exchanged, a program renames a file to the path just before the export does.

**Cause.** No system call replaces a file only if it is unmodified.

**Not fixed.** (a) With and without that suspended call, each system call of the export returns the same, and without it the old file must be deleted.
Keeping every replaced file would only move the write to a name that nobody reads. (b) Likewise, a plain rename does not say which file it replaced.
Moving the old file away first would catch that write, but a reader, a kill or a power loss could then find no file, which the export promises never happens.
macOS has an exchange of its own, which is not used, because it could not be tested.

**Test.** `TestKnownIssueSuspendedOpenWritesToTheReplacedFile` and `TestKnownIssueRenameBeforeAReplacementWithoutExchangeIsLost` are expected to fail.

**Review after 0.4.** Not accepted as a limit. See [fault-test-review.md](../fault-test-review.md#after-release-04).
