# Import and export on a directory that is in use

## Problem

Trials of c79c3ca gave wrong results with exit 0. A 32 MiB file that was rewritten over a second was stored half
old and half new. `--prefix lab/1 --delete` deleted `lab/17/`, and an unmounted disk deleted everything. A name
converted to NFD became a second key. One unreadable file stopped every import. A killed export left a truncated
file under its final name, and no export synced anything.

## Torn files

| option | result |
|---|---|
| compare size, mtime and ctime before and after the read | necessary, but not sufficient: a read can fit between two writes of one update, and the kernel sets mtime at the start of a long write |
| a read lease, which fails while a writer has the file open (not built) | needs ownership of the file, never admits a log that stays open, and can make the instrument's non-blocking `open` fail |
| a default `--min-age` (not built) | `write; import` would stage nothing |
| **the comparison, after a stable period** | a file that was just written costs 50 ms, or up to 0.5 s if it is large |

Files that are not yet stable are read in a second pass, where their waits overlap. The file stays open during the
wait. Reopening it would never admit a status file that is replaced by renaming every 10 ms.

Six in-place rewrites, from 4 KiB in two writes to 32 MiB in four writes 250 ms apart, were each stored wholly new,
after 0.05 to 1.2 s. Fifty imports with `--delete` of 3,000 files, beside a loop that renames temporary files over
them, all exited 0, and added and deleted no key. A writer that pauses for longer than the stable period is not
detected; that needs `--min-age`.

A file that keeps changing gives exit 9, not 0: a script that deletes its files after `import` and `push` would
otherwise lose it.

## Unicode normalization

Normalizing every new key would change the names that an export gives back, and would duplicate the NFD keys that
exist. Looking up only the NFC and NFD forms of a name misses a key with the ohm sign U+2126, which is neither. So
for each directory with a name outside ASCII, the import lists the existing names at that level of the tree, and
reuses an equivalent one. Directories with ASCII names cost nothing. The gap: a key with the kelvin sign U+212A is
not matched by a file name that has become pure ASCII.

## Durable export

A test program wrote files with 48 goroutines, 128 to a directory, on ext4 without a journal on a shared virtual
disk. One run each:

| method | 30,000 files of 100 B | 10,000 files of 37 KB |
|---|---|---|
| no sync, no rename | 0.39 s | 0.26 s |
| `fsync` of each file | 2.58 s | 1.21 s |
| `sync_file_range` of each file, then `fsync` of each | 2.34 s | 0.85 s |
| `syncfs` for each 128 files | 2.83 s | 0.84 s |
| **one `syncfs`, all renames, one `syncfs`** | 0.85 s | 0.62 s |

`syncfs` also waits for other programs' data, so the first 256 files and those from 1 MiB get their own `fsync`.
So does every file on a file system where `syncfs` may not reach the disk. The order of the calls was checked with
`strace`; no power loss was simulated.

| change | before | after |
|---|---|---|
| the `fsync` calls of one group run concurrently (10 files) | 15 to 18 ms | 11 to 17 ms |
| one goroutine renames in each directory (100,000 files in one) | 9.5 and 11.5 s; 60 and 67 s of kernel CPU | 9.2 and 9.9 s; 23 s of kernel CPU |

A temporary name derived from the final name would need no cleanup, but one export could rename another's
incomplete file. Instead each export holds a lock file, and the next one deletes the files of any unlocked one.

## Times

c79c3ca and the new code ran alternately, three times each, on 32 shared cores. Seconds, lowest to highest, of two
such series, at a load average of about 14 and then 35 to 50. The first series preceded the two changes above.

| workload | c79c3ca | its `sync` afterwards | now |
|---|---|---|---|
| 100,000 files of 50 B to 2 KB in 400 directories: import | 0.55-0.79; 1.2-2.3 | | 0.74-1.02; 0.8-2.0 |
| export | 0.51-1.03; 0.9-3.0 | 1.4-1.6 | 2.3-2.5; 2.7-4.4 |
| export again | 8.1-9.0; 11.3-12.6 | | 0.26-0.27; 0.4-0.6 |
| 4 files of 250 MiB: import | 0.89-1.02; 1.5-3.8 | | 0.94-0.98; 1.2-1.7 |
| export | 0.33-0.46; 0.7-0.9 | 0.4-0.5 | 0.70-0.83; 0.9-1.1 |
| export again | 1.0-1.6; 1.6-1.9 | | 0.23-0.24; 0.3-0.4 |

The slower import of the first series was a mistake: a full clone also grouped 4,096 paths for a lookup that only a
lazy clone makes, which stalled the readers. Without that, it took 0.53-0.66 s against 0.49-0.73 s.

The worst case is a first export of 100,000 files into one directory: 9.4-9.8 s, against 4.1-4.5 s plus 1.2-1.6 s of
`sync`. Each file takes that directory's lock twice instead of once.

At 40 ms of latency, in a new lazy clone of the 100,000 files:

| | c79c3ca | now |
|---|---|---|
| import of the same directory | 108 MiB stored, 2.3-3.7 s | 5 MiB, 1.2-2.9 s |
| 30 random keys | 11.4-11.8 s with `get` | 0.8 s with `get --batch` |
| 5,000 random keys | | 1.5-2.2 s |

## No stat cache yet

An import still reads every byte. A cache of file times has two hazards. Writes through a memory map to a page that
is already dirty change no time, so the file must be written back before it is cached. And an import replaces a
corrupt local record of its value, which a cache hit would prevent.
