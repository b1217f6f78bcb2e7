# The durable write of a push's state

## Problem

1,000 simultaneous small pushes on one machine took [1.5 s against 1.2 s in release 0.5](fleet-after-0.5.md#on-one-machine), and about 7 ms more CPU time each.
The suspect was the durable copy of the push's state ([TC5](bugs/0.5/TC5-power-loss-of-a-lab-forgets-a-push.md)).

## System calls

`strace -f` of a small push to two `bkv-fileserver` processes shows that this copy is the only new local work.

| build | `openat` | `pwrite64` | `fdatasync` | `renameat` | `fsync` of a directory |
|---|---|---|---|---|---|
| release 0.5 | 68 | 17 | 0 | 0 | 0 |
| with a new file and a rename | 73 | 18 | 1 | 1 | 1 |
| in place | 72 | 20 | 1 | 0 | 0 |

## Options

| option | outcome |
|---|---|
| No sync | It brings TC5 back. |
| Overwrite the file's unused bytes, and sync it | Unsafe alone. If the previous writer was killed before its sync, this overwrites the only durable version, and the file's name may not be durable either. The seeded test fails with it. |
| The same after a first sync of the file and its directory | Not built. That is three syncs, and a sync after a failed one proves nothing. |
| **The same only beside a marker, which a writer stores after its sync** | Chosen. Without the marker, the file is replaced as before. It uses the older slot, which release 0.5 ignores as invalid. |

Once the file has reached its size, the write changes no metadata that `fdatasync` must commit.

## Numbers

The builds, all without cgo, made 150 pushes each in turn on a busy machine. Each figure is the median CPU time of 50 of them.

| build | ms |
|---|---|
| release 0.5 | 16.3, 17.6, 18.3 |
| with a new file and a rename | 16.2, 17.5, 19.1 |
| in place | 15.4, 16.5, 17.8 |

So the rename and the second sync cost a lone push about 1 ms, and it now takes no more than in release 0.5. A build with cgo, which `go build` makes by default and `make` does not, took 0.5 to 1.6 ms more than the second row.

**That does not explain 7 ms.** The rest may be contention for one file system's journal, which this change also avoids, but that is untested.
A run of both builds with 1,000 pushers each failed to start its processes. Release 0.5 alone took 25 to 40 ms for each push in six such rounds on an idle machine, so the reported difference is within that spread.
