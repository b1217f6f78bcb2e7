# Process start

## Problem

A one-key read should take 5 ms as a whole process. In process, opening a repository of 1M keys takes
0.13 ms and a read 0.06 ms, so nearly all of the time is start and exit. On the test machine, a virtual
machine with 32 cores, an empty Go program takes 2.2 to 2.6 ms. A profile of `bkv get` put 39% in page
faults, 23% in the runtime's own start, 23% in package initialization and 16% in `main`; the first
overlaps the others.

## Tried

Each variant ran 600 times, alternating with the others, on a loaded machine, where an empty program
took 3.8 ms of CPU and `bkv get` 7.6 to 9.8 ms. The gain is in median CPU time, for each change alone.

| change | gain | kept |
|---|---|---|
| copy the binary after linking. The cause is presumably the page cache, which holds the linker's memory-mapped output in small pages and a copy in large ones | 17% (0.8 ms on an idle machine) | yes, in `make build`; a binary from an archive is a copy already |
| construct only the commands that the arguments name | 3% | yes |
| read the build information only for `--version` | 0 to 3% | yes |
| `updatemaxprocs=0` | 2 to 3% | at first; see [deletions.md](deletions.md#the-start-of-a-process) |
| `containermaxprocs=0` | 1% | no: it would ignore a container's CPU limit |
| `GOMAXPROCS=2` | 13% | no: only the environment can set it before the runtime starts |
| prefault 768 KiB of heap with one `madvise` | 4% slower | no |
| strip the binary; a smaller output buffer; no tuning timer | none | no |
| exit without closing the repository | 3% | no: a lazy clone flushes its downloads there |

Signal handlers are installed only by commands that clean up, and the collector's tuning, which stops
the world, is delayed by 10 ms.

## What is left

Linking the remote protocols costs about 1 ms: a larger binary, and the initialization of
`x/crypto/ssh` (0.24 ms), `ssh_config` (0.17 ms), TLS and HTTP. A separate helper program for remotes, as
in git, would save that in local commands, but add a process start to every push and a file to every
installation.
