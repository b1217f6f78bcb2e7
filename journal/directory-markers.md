# Binding recorded versions to a directory with markers

## Problem

Release 0.4 trusted a record while the directory and `packs/` had their birth times and inode numbers. That identifies a directory, but not its
state. A Btrfs snapshot has the same identity and older files, OverlayFS changes the identity of an unchanged directory, and a second clone or a
rollback (KB18) changes neither. Five further guesses had grown around it: the age of a new file, the age of a 0.3 store, aliases of a
directory, repeated edits in the last 1,000 commits, and whether a `put` contains an import.

## Options

| option | result |
|---|---|
| Add the subvolume to the identity | Ends only the Btrfs case. Kept for read-only directories. |
| One marker file at the top | Misses a replaced subdirectory, which 0.4 promises to notice. |
| A marker file in every directory | `diff -r` of a source and its export differs, `rmdir` fails, and instruments see a stray file. Kept only where there are no attributes. |
| **An extended attribute on every directory** | Invisible, and no key by construction. Snapshots, `cp -a` and OverlayFS carry it. A copy without attributes has no marker, which is safe. |
| A clone ID and a counter | After a crash the clone must accept n + 1, which a rolled-back clone would accept too. A random token with a durable pending value has no such case. |
| The expected marker in each record | Two prefixes of one clone in one directory would invalidate each other. It is stored for each path instead. |

An NTFS stream would hide the marker on Windows, but could not be tested. The file is the path that runs on exFAT.

## Cases

- **Crash.** The pending marker is durable in the clone before it is written, and either one is accepted. A backup of the clone that is taken between those
  two manifest edits also accepts the new marker, until the next recorded change.
- **Ancestors** get new markers too. Otherwise a snapshot from before a subdirectory existed would look like its deletion. A directory above the named one gets no first marker.
- **An export** replaces markers before its renames, so that another clone notices a killed export, and after them, so that a snapshot from between is not trusted.
- **Read-only directories.** No stored fact can show another clone's import, so an edit conflicts until `--exclusive`. My first design dropped such a
  directory's versions, but then the declaration came too late for the edit that prompted it. The record now keeps them under a substitute marker, and only
  their use for an edit needs the declaration. A record of 0.4 counts as declared, because its manual required one clone for each directory, and
  otherwise every growing log in a read-only directory would stop at the upgrade. **KB18 therefore remains possible in a declared directory, by that declaration.**
- **`rsync -X` removes the attribute** from its destination at each run, which I had not foreseen; a tester found that every edit then conflicted for ever. A directory
  with no marker and the recorded birth time and inode now counts like a read-only one. It gets no new marker until it is declared, or the second import would pass what the first refused.
- **A new subdirectory with another clone's marker** is not listed, because that clone may have added and deleted its keys. The same tester found that.
- **New files.** `Listings` stores which paths an import has seen, in place of comparing birth times. I first let a parent's listing cover a
  subdirectory's first import; the test of XL1 failed, so each named directory needs its own.
- **A dropped commit.** After `reset REV`, `export --delete` deleted the only copy of an imported file. An import now counts as committed only while a branch or tag contains its commit.
- **Release 0.4 as the other clone** writes no marker, and goes unnoticed. The search for repeated edits, which caught some of that after a pull, is deleted.

## Evidence

The four scripts that reproduce the Btrfs snapshot, the OverlayFS copy-up, an invalid name on exFAT and a read-only subdirectory fail with 0.4 and pass now, on those
file systems. On exFAT, `Run1.CSV` saved as `run1.csv` gave two keys with 0.4, and now one. A clone that the real 0.4 program had used, with a staged import and a
stale file, kept both. **Nothing was run on Windows.** Under Wine 8.0, the scripts for an open file and an invalid name pass, a later export removed the link to the open file,
and a rename by case updated its key. The script for that rename fails in its control, because it takes the marker file for an exported one.

Milliseconds, lowest to highest of three alternating runs, on 4 of 32 cores at a load average of about 50:

| | 0.4 | markers |
|---|---|---|
| 10 files: import; one changed | 13-26; 16-19 | 15-36; 17-19 |
| export; one changed | 24-31; 18-20 | 28-54; 26-33 |
| 100,000 files in 400 directories: import; again | 747-958; 615-645 | 627-1,227; 513-553 |
| export; again | 4,549-10,314; 1,108-2,447 | 3,597-13,264; 1,073-1,183 |

A changing export costs about 10 ms more: two more manifest edits, and two directory syncs.

## What stays open

Each argument gives two histories that need different results, and that no system call can distinguish.

- **KB17.** One program writes `0.9` and closes the file. Another does the same, and later appends `7`. Bytes, times and descriptors are equal. Only a declaration
  helps: `--min-age`, or a temporary name.
- **TF8.** A rotated log and a table that is being rewritten are both a new file, open inside a line, that does not continue the stored value. `O_APPEND` does not
  separate them, since `rm table; program >> table` has it too. The declaration `--append-only` does, and ends TF8 for such files.
- **UF5.** (a) An `open` that has resolved the path holds no lease and no descriptor, so every call of the export returns the same with and without it. Writing in place
  would keep that write, but lose atomic replacement. (b) Without an exchange, `rename` does not say which file it replaced. Renaming the old file away first would catch it,
  but an instrument or a power loss could then find no calibration at all. Both remedies trade a rare loss for a common one.
- **A Windows logger's torn line.** An open without `FILE_SHARE_WRITE` would show the writer, but would fail an instrument's own open at that instant, where a Linux lease only delays it. Not built.

## Changed tests

| test | change and reason |
|---|---|
| the expected failures of KB18, XL1, XM6, XT5, YS5, YF2, WG4 | Now passing tests, named in their bug notes. XL1's first sibling is a conflict, and no longer a warning. |
| `TestFileExportedUnderAnotherPathIsNoEdit` | A use under another path removes every base, and not only contradicted ones. The other file is edited after one import. |
| `TestUnreadableTreeBeforeTheImportHidesNoRepeatedEdit` | Deleted with the search for repeated edits. Its file was edited and never imported, so it is now staged. |
| `TestLogGrowsAfterAPutHasKeptEveryImportedLine`, `TestLogWithAChangedLineGrowsAfterAPutHasKeptItsImport` | Deleted: that `put` exits 2. `TestEditMergesAfterCorrectionsOfAnImport` has the sequence with a commit. |
| `TestEditAfterAnOverwrittenImportConflicts`, `TestOverwriteThatDrops…` (two), `TestSlowExportKeepsOriginOfConcurrentImport`, `TestExportKeepsFileWhoseContentNoCommitHas` | Same expectations. Another directory's forced import overwrites the key, because `put` is refused. |
| `TestRandomEditsOfFileAndKeyAreAllKept`, `TestRandomCommandsUndoNoChangeAndLoseNoEdit` | The first commits before its `put`. The second exempts a cell only if the `put` succeeded, which is stricter. Seeds are unchanged. |
| `TestRecordOfRelease03…` (three), `TestOriginalCloneOfRelease03KeepsItsVersions`, `TestExportReplaces…Release03…` (two), `TestTableThatRelease03Imported…` | Deleted: they expected a record of 0.3 to be trusted. `TestRecordOfRelease04…` has their cases for 0.4. |
| `Test…BackupOfRelease03…` (three), `TestExportKeeps…Release03…` (three), `TestUnknownVersionIsTooLargeForARule` | The six became `TestBackupOfRelease03UndoesNoRevert` and `TestRecordOfRelease03NeedsOneForcedImport`, since all such records now take one path. The last one served only the 0.3 program. |
| `TestUnattendedScriptCommitsAnIncompleteImport` | Deleted with the guide's script, which `watch.toml` replaces. |
| `import_deleted_test.go` | No test waits for a later birth time, or is skipped without one. |
