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

**(a) is fixed on Linux.** The claim that each system call returns the same was wrong. A suspended `open` holds the file's directory entry, that entry holds its parent, and the kernel removes an
inotify watch of a deleted directory only with its last reference. So a file that the repository does not retain gets a second link in `.bkv-export-retained`, and its original entry moves to a temporary directory.
After 1,024 files or 64 MiB the export deletes that directory. If `inotify_rm_watch` then fails, nothing refers to the files, and they are compared by size and time and deleted. Otherwise they wait for the next export.
An ordinary export leaves nothing in the output directory. The probe gave the right answer in 4,000 of 4,000 trials on each of ext4 and tmpfs.

- A directory for each file cost 400 µs on ext4, hence the batches. A reader of one file therefore delays the deletion of its whole batch.
- Hashing each file a third time raised the replacement of 20,000 small files from 1.9-4.1 s to 3.5-8.0 s, hence the comparison by size and time.
  With that, it takes 5.6-6.5 s against 3.8-4.9 s (six runs each, alternating, on a loaded machine). An export that replaces at most 1,024 files beside the repository pays nothing.
- `chmod 0` of the displaced file does not stop root, nor a call that is past its permission check.

`TestWriteOfASuspendedOpenIsKeptInTheOutputDirectory` replaces the expected failure, with the same race. macOS now uses `renameatx_np` for the exchange, which is only cross-compiled.

**What remains, proposed as a limit and not yet checked.** Each case has two histories that need different results.

| case | first history | second history | why no answer serves both |
|---|---|---|---|
| (b), without an exchange | The export links the file, and renames its own over it. | Another program renames a file to the path between the two calls. | Both calls return the same, the link has the same content and link count, and the other program's file has no name or descriptor from which to read it. Renaming the old file away first leaves no file for a reader or after a kill, in every replacement. Refusing ends `export` on NFS, SMB and Windows. |
| (a), across two exports | A reader had the file open during the first export. | An `open` stays suspended until after the second. | The probe consumes the entry that the call refers to, so the second export sees the same in both. Never deleting a replaced file lets the disk fill. |
| (a), not on Linux, or where the file cannot be linked | No call is suspended. | One is. | Without a second link, the probe destroys the file. No interface of macOS or BSD that we found lists a path lookup in progress. Retaining every file frees no space, and leaves old versions in every output directory. |

## Independent check

A model that wrote none of the change reviewed 65217ecc and f40ce2da. The verdicts are model-labelled. Nothing was run on Windows, NFS or SMB.

`TestWriteOfASuspendedOpenIsKeptInTheOutputDirectory` is stricter than the expected failure: it has the same race, adds a deletion, and requires the report.
With a reader holding a file on another file system, `.bkv-export-retained` appeared. `import --delete`, a watcher's import and the import of 0.4 staged none of it, and the next `export --delete` removed it.

**One fault was found and fixed.** Without an inotify instance or watch, as at the user's limit, the probe reported no reference, and the export deleted the files. They now wait for the next export
(`TestProbeWithoutAWatchReportsAReference`).

| attempted fix | result |
|---|---|
| `ReplaceFile` with a backup name | It is two renames. `ERROR_UNABLE_TO_MOVE_REPLACEMENT_2` is the documented state between them, in which the path has no file. That is the option rejected above. |
| A handle without `FILE_SHARE_DELETE` | It blocks the export's own replacement as well, and the race returns when it is closed. |
| A handle with `FILE_SHARE_DELETE`, and a rename with POSIX semantics | It makes another program's `MoveFileEx` fail, but not a save that first renames the old file away, nor another POSIX rename. |
| Two calls of `MoveFileTransacted` in one transaction | **This would be an exchange**, so the argument fails for a local NTFS volume. It takes only local files, Microsoft advises against it, and Wine has a stub. Untested code would then replace every file, so it was not built, and that case stays open. |
| Comparing the change times of the link and the new file | It could at most report the loss, since the other program's file has no name left. |
| A write lease, to tell a reader from a suspended `open` | It shows only that there is no reader. With a reader, the two histories still agree. |
| Keeping a referenced file for more exports, or for a fixed time | It moves the bound, and no bound covers every suspension. |

So (b) on a file system without an exchange or transactions, and both cases of (a), are limits.

## A rename aside, measured

`replaceLinkedFile` was changed to rename the old file away, and then to create the new one without replacing. `TestNoWriteIsLostAtAnyStepOfExport` ran without its exemption, on 129 schedules without an exchange.

| replacement | the write is lost | the path has no file |
|---|---|---|
| link, and rename over it (today) | 5 | 0 |
| rename aside, and link | 0 | 14 |

So it closes the race, and breaks the atomic replacement. The loss needs another program to save at that instant. The absence needs only a kill or a reader, in any replacement, and a calibration that an instrument cannot open is no rare case.
The next export could rename the file back, but a reader or an `import --delete` may come first. It was not kept.

Microsoft's pages on `ReplaceFileW` and `FILE_RENAME_INFORMATION` offer nothing else. A backup name keeps the displaced file, but error 1177 is a state without a file at the path. The flags of a rename are replace, POSIX semantics and
attributes, and none exchanges or has a condition. Reports (microsoft/STL issue 5501) say that a reader on Windows can miss the file during a plain replacement too. If so, `ReplaceFileW` would add only the absence after a kill there. It could not be tested.
