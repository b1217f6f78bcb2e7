# UF5: an export loses a write that races with the replacement of its file (open in part)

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

**Fixed in part.** The claim that nobody would read a kept file was wrong: the next export can. An export now renames each file that it has replaced or deleted into `.bkv/displaced`.
The clone's next export deletes the unmodified ones, and names the others and exits 1 (`TestNextExportReportsTheWriteOfASuspendedOpen`).

- Keeping the files in the output directory would cover every file system. It was not built: programs that read or copy that directory would find old versions there, and `--delete` would leave directories.
- Without a bound, an export that deletes 50 GB would free nothing. So one export keeps at most 1,024 files and 64 MiB.

(a) therefore stays open on another file system than `.bkv`, past that bound, and for a call that is suspended until the next export. Its expected failure is unchanged, and has no retention directory. (b) is unchanged.

A later look found no simple end. A retention directory on the export's own file system has to be inside the exported directory, or beside it where bkv may not write. Case (b) needs a
system call that NFS, SMB and Windows lack.
