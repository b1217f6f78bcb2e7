# Repair

## Problem

A server can come back empty, old or damaged, and no machine has a full clone to push from. Slice
references differ between the two servers, so files cannot be copied. A header holds the locations of the
slices that it depends on, and a location is known only once its append is proved. A chain of n slices
therefore costs 2n sequential round trips if it is copied as it is.

## Copying

A lazy clone restores an empty server from the other: 2,000 pushes to 10 branches, 80,314 objects, 9 MB,
40 ms round trips. Each option ran three times, all nine at once on a busy 32-core machine.

| option | seconds | requests | index bytes read |
|---|---|---|---|
| Push each head, downloading its objects by hash | 210.2 to 210.3 | 9,859 | 68.9 MB |
| Relay each slice, with translated links | 174.3 to 174.5 | 14,550 to 14,558 | 17.3 MB |
| **Relay, merging slices into groups of 8 MiB** | **6.1 to 6.2** | **283** | **12.6 MB** |

The first remains as the fallback: it needs no header, and takes each object from wherever it is intact.
The second is the third with `partsPerGroup` set to 0.

The first plan was to merge each branch's chain. It fails on paper when a lab merges `main` and `main`
merges the lab: the groups then depend on each other, or shrink to one slice. Slices are instead classed by
the set of heads that lead to them. A client needs all of a class or none of it, and a class depends only on
classes with more heads, so there is no cycle. The cost is that a client that is slightly behind downloads
up to one group that it mostly has.

250,200 pushes to 600 branches (10 million objects, 1.2 GB) were restored in 56 s with 27,722 requests and
643 MiB. The length records and the slice graphs are in memory, which is the limit to lift next. Setting
the GC percentage to 50 took 746 MiB and made a small local `verify` five times slower, so the memory limit
follows the live heap instead.

## Resuming

Progress kept in the clone would not help a second machine, so it is kept on the server. A finished group is
committed with a label: a refused update that names its commit. Parts without an owner are found by their
object tables. A 1 GiB restore that was killed at two thirds and run again left 18 MiB unused on the server.

Treating every commit in a committed slice as present would need no labels, and is wrong: a reused part can
hold commits whose trees were never sent.

## Damage in a healthy server

| option | result |
|---|---|
| Commit only the object, for lookup by hash | Right answers, but a clone warns for ever if the extent no longer decodes. |
| Move each ref to a new slice that supersedes the damaged one | Rejected on paper. The next push links to the slice that its author remembers, and drops the new one from the chain. |
| Send everything that depends on the slice again | One bit can cost the whole remote. Used only for headers and short files, with a new epoch so that clients forget the old slices. |
| **A replacement slice, and a pointer file that clients read only after a failure** | Chosen. It costs one slice, and nothing on the normal path. |

Bit rot on the source tends to be found during a restore. At first a damaged header or table there sent all
later history down the by-hash path. Now only that push takes it, and the relay resumes behind it.

## Verification

Checking closures needs a set of all intact objects. It is a temporary local store, in which blobs are empty
records, so the ordinary tree walk does the check and the set is on disk.

Two equal servers took 94 KB to compare, nearly all of it the tables of the pushes after the index's cursor.
Comparing those tables by their checksums first gave 13 KB at 4 million objects and 29 KB at 10 million.
That needs both indexes to end at the same push. When one was ahead, a comparison still took 93 KB, so a
quick repair also does a step of upkeep on the intact server.

## Bugs found

| bug | found by | fix |
|---|---|---|
| A push commits on the first server; that disk is lost and repaired; the push then commits on the second and reports `saved`, although the first lacks it. | Reasoning about when a repair reads the other server's heads, then a test that pauses the push | A repair marks the other record before it reads it, and a push checks for that mark after its commits. |
| A slice with a damaged table was relayed if all of its records decoded. One of them could still be damaged, and the head moved before the closure was checked. | The simulation | Records are copied only if the damaged table's entries or checksums confirm them. Otherwise that push is sent by hash. |
| After both servers were lost and restored from one clone, a second clone's repair ignored the heads that it had saved. | Writing the warning that tells users to run it | Remembered heads are always candidates. |
