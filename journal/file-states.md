# One state for each file of an import

## Problem

The manual let a technician delete files once `status` said `Saved`, which described commits. Five reproductions had files in no commit at that moment. Others filled the disk, or stopped a whole lab for one file.

## Who decides that a file is saved

| option | result |
|---|---|
| The watcher stores the state of each file | Wrong for a file that appears after the last scan, and for every file once the watcher is dead. A time of the last scan would leave that comparison to the technician. |
| `status` hashes each file | Right, but reads terabytes. |
| **`status` lists the directory, and compares each file's metadata with the stat cache** | Right at the moment of the call. It hashes only a file without an entry that has the saved size, up to 64 MiB in all, and calls any other one not saved. |

The watcher stores only the failures, which are its job's error, and so reach the log, `watch_healthy`, the metrics and the heartbeat by one path. A pending file does not make a watcher unhealthy, or a lab with a growing log
never would be healthy. The JSON field `saved` keeps its meaning, since programs use it for commits. The text line changes, since people use it for files.

A file whose key a colleague has changed since is saved if the commit of its import is. Otherwise one deleted directory of keys would fill the list for ever.

## Rotation

Following inodes alone saves a file only if it outlives `min-age`, so a name such as `pump.log.1` is also exempt. My first version took a known inode at its earlier path for a growing file. ext4 alternates two inodes
in a rotation, and the test lost every other version. It now compares with the last file that was seen at that path.

## Batches

- The job decides, through `ReserveSpace`, and the import only asks. A file that equals its key needs no space.
- A conflicting file is read in every scan, and would fill every batch. Such files are therefore [retried in rounds, in a share of their own](bugs/0.5/RL1-failed-files-count-as-a-backlog.md).
- A backlog of hours must not delay a rotating log, so files that change after its start have a share of their own.
- The first batch is pushed before the second exists, so no push can add them up. Its message declares the stored size of the whole scan, extrapolated from its own compression. A `reset` of that commit makes the next batch declare the rest.
- A deferred file leaves no entry in the listings, which would cost memory for each file in each batch. The last batch records the listing. An earlier one records only the foreign directories, whose markers it may replace.

## Costs

On 4 of 32 cores at a load of about 40, alternating with 9dcd9345. The directory has 100,000 small files in 400 subdirectories, and the remote is a local pair.

| | 9dcd9345 | now |
|---|---|---|
| idle scan (`BenchmarkIdleScan`, three runs) | 0.21 to 0.22 s | 0.19 to 0.25 s |
| first import and push with `max-size = "2G"` (three runs) | 2.5 to 4.9 s | 4.1 to 5.3 s, with the syncs of the files |
| the watcher's peak resident memory then | 58 to 61 MiB | 56 to 61 MiB |
| the same with `max-size = "32M"` (one run) | 2.9 s, 59 MiB, one commit | 19 s, 54 MiB, seven commits |
| `bkv status` | 0.01 s | 0.26 to 0.35 s |
| a lazy lab's first import of 200 files, after 635,014 pushes with a current key index (one run) | not run; it refuses above 10,000 commits | 0.13 s; at most 33 KB read |

Each batch lists the directory again, and opens each remaining file.

`bkv-bench month --labs 3 --day 3s --history 31000` passed in one run, with 8 kills and 67 connection faults; a watcher peaked at 46 MiB. The model, `TestRandomFaultsLoseNoFileThatStatusCallsSaved`, runs the jobs one step
at a time, so it has no race between them. `BKV_LAB_MODEL_SEEDS` sets its number of seeds. It fails without the sync of files, without the copy of replaced lines, and without the ownership of exported files.

## Offline

A download during an outage waits for the retry timeout, some of it under the write lock. So a scan first runs without downloads. Checking the nodes of each file costs three paths of the tree, and is done only
after an attempt without it has failed. The key index gets one term for the outermost directory that the head lacks, and so answers for a new lab's files with one lookup. My first test of that directory
was a scan, which prefetches: 1.75 MB instead of 16 KB. The commits that the index does not cover yet still cost a path of their trees each.
