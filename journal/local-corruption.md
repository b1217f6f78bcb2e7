# Local corruption: a second manifest file

## Problem

An audit of c79c3ca found three ways to lose local data with exit 0:

- Zeroing the last 512 bytes of `manifest` undid commits, because it looked like an interrupted append.
  The next `put` then truncated the pack, and so destroyed their values. The commit graph still listed
  the commits, so a `fetch` skipped them.
- A write skipped any hash in the index, so a new commit could refer to a corrupt record.
- A writer trusted `stat` of the manifest, which NFS caches, and appended at an outdated offset.

## Options for the manifest

One file cannot show whether its tail was never completed or was destroyed later.

| option | outcome |
|---|---|
| A second file with only the durable length | Not built. It detects the loss, but a lab with unpushed commits is then left with exit 8 and no remedy. |
| An unsynced copy | Built by deleting one sync. A power loss that destroys the sector being written could remove an acknowledged commit from both files. |
| **A synced copy** | Chosen. Writeback of both files starts before the first sync. |

Medians of 400 alternating runs of the CLI, in ms, on a machine with a load of 11 on 32 cores:

| build | `put` | `commit` | `get` |
|---|---|---|---|
| c79c3ca, the released binary | 12.92 | 12.87 | 9.92 |
| c79c3ca, built like the next two | 11.45 | 11.33 | 8.53 |
| unsynced copy | 11.63 | 11.47 | 8.41 |
| synced copy | 11.94 | 11.93 | 8.61 |

The synced copy costs 0.5 to 0.6 ms. A first comparison with only the released binary showed a gain of 1 ms,
which came from the way the two were built.

## Machines that roll back

c79c3ca would append to `manifest` and leave the copy behind. If `manifest` were then lost, the copy would undo
commits silently, where there used to be an exit 8. A new format version would prevent that, but also the rollback.
Instead the copy lives in `index/`, where c79c3ca's rewrite deletes it, and one byte after the last frame makes
its first write a rewrite.

In 150 seeded sequences of commands by both builds, both always agreed on `HEAD`, and the copy existed exactly if
the new build had written last. `manifest` was then deleted, truncated or zeroed from a random offset:

| last writer | nothing lost | exit 8 | commits undone, bytes kept in the pack |
|---|---|---|---|
| new build | 77 | 0 | 0 |
| c79c3ca | 4 | 63 | 6, all by truncation |

## Checking a record before skipping a write

This reads every object that an import finds already stored. Three runs each, in ms, at a load of 8:

| import | released binary | new |
|---|---|---|
| 1,000,000 values of 100 bytes | 902, 851, 850 | 856, 856, 872 |
| the same again | 630, 609, 622 | 743, 680, 780 |
| 10,000 files of 37 KB | 452, 454, 441 | 455, 512, 463 |
| the same again | 83, 84, 79 | 98, 93, 80 |

The pack was in the page cache. Without it, a repeated import also pays for reading those records from the disk.

## The commit graph

Discarding the graph whenever the two manifest files differ would rebuild it at every upgrade. Checking the store
on every `Contains` would add an index lookup for each of 600 branches. The graph instead checks one commit when it
is loaded: the one that it indexed last.

## Network file systems

Refusing them would break repositories in NFS home directories that only one host uses. Writers now open the
manifest again after every lock, and on Linux call `statx` with `AT_STATX_FORCE_SYNC`. Two bindfs mounts with
shared locks and a 3 s attribute cache made 100 commits each at the same time. c79c3ca completed 175, 102 and 126
of the 200, and reported a truncated pack. The new build completed and kept all 200, three times. Real NFS was
not available.
