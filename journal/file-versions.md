# A base version for each file

## Problem

In e58a721, `export`, a pull, an edit and `import` reverted a colleague's saved row with exit 0, and a second `export`
overwrote the edit. With only the file and the key, neither command can tell which has changed.

## Where the base is stored

Only the last option was built.

| option | result |
|---|---|
| a file in the directory | follows a copy of it, but an instrument's directory can be read-only, and it cannot change atomically with the staged tree |
| one commit for each directory | wrong after a partial export, a skipped file or a merged one |
| a side file with a line for each path | rewritten whole for each change, and limited to 256 MiB |
| **a tree in the local store, indexed by key** | shares the commit's nodes, and its root is in the same manifest edit as the staged tree |

After an export of 1,000,000 files, `.bkv` had grown from 45,716 to 45,744 KiB. An export that was killed after 114,054
files was recovered by the next import, which kept a key that had changed meanwhile. c79c3ca and e58a721 then committed to
that repository and verified it, and the record still applied.

## Cases that "an unchanged file stages nothing" gets wrong

- `import; reset; import`. The record keeps its previous root until the next commit.
- An import on a branch without the last one's commit. The base is then taken from the merge base of the two.
- `rm --prefix P; import`, the documented way to replace a prefix. A deletion that is only staged yields to the file.
- A directory that an earlier release filled. Refusing every file without a record would stop all scripts at the upgrade,
  so such a file is assumed to have seen the tree of the directory's first use.

## Growing files

A prefix is imported only with evidence that the file only grows, since half of a rewritten table must not replace the
whole one. Watching for 2 s misses a log with a line every 10 s, and not every file system has a creation time. So an
import records the hash of each unfinished file that it skips, and the next one checks that this is still a prefix.

A writer that pauses inside a line is found through `/proc/PID/fd`. The first version took an import of 10 files without a
final newline from 27 to 103 ms. Reading links concurrently, and calling `lstat` only on those under the directory, gives
34 ms against 25. Binary files and files that end in a newline do not start the search.

## Export to one large directory

A test program wrote 100,000 files of 1,000 bytes on ext4 without a journal. Seconds, two runs each:

| temporary files | create | sync | final names | total |
|---|---|---|---|---|
| in the directory | 4.5, 4.7 | 1.3, 0.4 | 3.6, 3.6 | 9.4, 8.7 |
| the same, created under a mutex | 5.5, 5.6 | 1.6, 1.5 | 3.8, 3.7 | 10.8, 10.7 |
| `O_TMPFILE` and `linkat` | 1.3, 1.1 | 2.0, 2.1 | 4.1, 4.1 | 7.3, 7.2 |
| **in a subdirectory for each 400** | 1.2, 1.2 | 1.6, 1.7 | 5.0, 4.8 | 7.8, 7.7 |

The guess that a link is much cheaper than a rename was wrong. Adding the names takes about 4 s either way, one at a time,
which is the lower bound. `O_TMPFILE` also needs Linux and a descriptor for each pending file. The product uses
subdirectories, and renames each batch while it writes the next. That overlap was not timed by itself.

## Times

Seconds, lowest to highest of three alternating runs, on 32 shared cores at a load average of about 30. Files have 50 B to
2 KB. Small trees show the median of 15 runs.

| workload | e58a721 | now |
|---|---|---|
| 10 files: import; again | 0.025; 0.011 | 0.028; 0.011 |
| export; again | 0.018; 0.011 | 0.024; 0.013 |
| 100,000 files in 400 directories: import; again | 0.79-1.11; 0.52-0.68 | 0.91-1.36; 0.58-1.03 |
| export; again | 2.7-3.5; 0.34-0.48 | 2.9-3.5; 0.43-0.59 |
| 100,000 files in one directory: import; again | 0.66-1.20; 0.52-0.75 | 0.92-1.14; 0.59-0.75 |
| export; again | 10.9-11.7; 0.36-0.40 | 6.5-6.8; 0.36-0.42 |
| 1,000,000 nearly empty files on tmpfs: import again | 4.1-6.7 | 4.5-8.4 |
| export again | 2.4-3.9 | 2.8-3.8 |

c79c3ca exports to one directory in 4.7-4.8 s, but syncs nothing. Large imports are 15 to 50% slower than in e58a721 at
the median: each file is looked up in two trees, and the last byte of a recent one is read.

## Private files

| option | result |
|---|---|
| Store the mode with the value | Not built: it changes hashes. |
| Record in the importing clone which keys came from private files (b7c6484) | A 0600 file was exported as 0644 from another clone, and at an old revision once its key was public. |
| **An export is as private as `.bkv`** | Both give 0600, and the record is gone. A clone that 0.2 created exports as before until it stores a private file. Other exports need `--shared` for other readers. |

## Open faults of copied directories

A review reproduced these with exit code 0. Each starts with the committed keys `a` and `b`, `export A` and `cp -r A B`.

| commands | result |
|---|---|
| `cp -r A C`, edit `B/a`, `import B`, `commit`, `export A`, `import C` | `a` is reverted. `findOutdated` takes B for a generated directory, and the second export clears `hasStaleExport`. |
| `put a v2`, `commit`, `export A`, `rm -r A`, `mv B A`, `import A` | `a` is reverted. |
| `rm A/b`, `import A --delete`, `import B` | `b` comes back. |
| `mv A D`, edit `D/a`, `export D` | The edit is overwritten. |

Counting every changed key of an export as stale was tried for the first. It makes each generated directory conflict once its keys have been
exported, which `TestRandomDirectoriesAreMirrored` showed, so it was not kept. The common cause is that the record is kept by path, in the
clone. An identifier of the export inside the directory would travel with each copy; that is untried.
