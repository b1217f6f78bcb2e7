# Measuring the storm over OpenSSH, and what a push costs a server

## Problem

The headline of 0.8 s was plain HTTP on one machine, with free connections. Users run OpenSSH. git was reported at 18 to
21 s, without several settings that it needs. Many safety checks had been added since c79c3ca, at an unknown cost.
An earlier experiment had also found that a synced append to a shared file adds 0.6 s to the p99, and had not said why.

All figures are from two 8-core servers and 20 clients of 4 cores at 40 ms, unless stated otherwise. The servers' data
was on ext4 with a journal, on a loop device. docs/performance.md has the table of results.

## Choices in the harness

| question | choice | rejected |
|---|---|---|
| warm floor | The floor process logs in, and then waits at the gate. | `ssh -s sftp` through a control master would add a channel, a fork on the server and their round trips, which no push needs. Not built. |
| connection faults | Only the affected labs use a proxy, one for each server. | A proxy for all would change everyone's TCP behaviour. Not built. |
| two builds | Separate remotes on the same servers. | On a shared remote, each would read the other's entries. |
| server CPU | Across machines, a log of `/proc/stat`. On one, sshd's process tree, with the harness as subreaper. | The listener's own total omits children that outlive their parent. |

Two mistakes, both found in the first results:

- Percentiles omitted failed pushes. c79c3ca gives up on a black-holed connection, so it showed a p99 of 3.0 s with faults,
  against 9.5 s for the build that saved every push. With failures included it has 11.1 s.
- The first candidate came from `go build`, with cgo, and the release from `make build`, without. That run showed a 10%
  loss (3.64, 3.52, 3.66 s against 3.62, 3.32, 3.28 s). With equal build flags it was 2 to 5%.

git's cost on each server rose from 41 to 55 to 70 CPU seconds over three rounds, as branches and packs accumulated without gc.
A ratio against git therefore depends on the number of rounds. git with periodic gc was not measured.

## What the safety checks cost (4703dc9 against c79c3ca)

| case | change | cause |
|---|---|---|
| standard push | p99 2 to 5% more, server CPU 5 to 7% more; small pushes unchanged | The only new requests are two `stat` calls on the push's own pack, beside the read-back. |
| a `sync` that merges; 2 clients on one machine, HTTP, 100 ms | 4.8 s against 4.4 s | A replace and a `stat` of `buckets/clock`, since removed, and three times the pack `stat` calls. |
| a silent server | median 2.4 to 2.9 s more | Probably the monitor's wait for a replacement connection, which also took false partials from 38 to 0. |
| the slowest push of a round without faults | 8 to 12 s in 5 of 15 control rounds, against at most 3.9 s | Normal request counts, no retry, and 10 to 20 times the CPU time. Probably maintenance that runs inline when overdue; not traced. Four of the five were the fifth storm of a run. |

## The requests of one push

From `strace` and the log of `sftp-server`, for the third push of a lab with one small commit, on each server:

| | c79c3ca | 4703dc9 |
|---|---|---|
| transport requests | 11 | 13 |
| SFTP requests | 75 | 77 |
| file fsyncs: pack data, pack index, `lengths` | 3 | 3 |
| directory fsyncs: the root 4 times, `packs` twice, `locks` twice | 8 | 8 |

A push that sees no other writer adds 3 transport requests, or 36 SFTP requests, to look for abandoned pushes.
Only `locks` changes in such a push. The other six directory fsyncs occur because a new process does not know that the
entries are durable, and concurrent requests each sync the whole path. Each read of `lengths` sends five read packets, of
which four returned nothing.

## The shared file

**The 0.6 s did not reproduce.** 300 idle connections to each server appended 3.5 KB or 850 KB to a private file, with an fsync,
and then did one more step. The runs of the last two columns had 285. Figures are the p99 in seconds; a round trip is 0.04 of it.

| further step | 3.5 KB | 3.5 KB, disk capped at 3,000 IOPS | 850 KB |
|---|---|---|---|
| none | 0.07, 0.07, 0.07 | 0.10, 0.21, 0.21 | 0.99, 1.98, 1.79 |
| one `stat` | 0.10, 0.11, 0.12 | 0.26, 0.25, 0.26 | |
| a synced append of 300 B to a private file | 0.13, 0.12, 0.16 | 0.31, 0.20, 0.32 | 1.90, 2.01, 1.89 |
| the same to one shared file | 0.15, 0.15, 0.17 | 0.30, 0.32, 0.36 | 2.13, 1.68, 1.82 |
| two of those | 0.29, 0.21, 0.37 | 0.42, 0.52, 0.55 | |

A shared append adds about 0.1 s, of which sharing accounts for about 0.02 s; a second one adds 0.06 to 0.2 s. After 850 KB,
identical rounds differ by 1 s, which hides it. In the earlier experiment two `stat` calls added 0.2 to 0.5 s as well, so every
step was slow there. Whether that was its machines or its client program is unknown.

The cost of sharing is the inode's write lock, not the fsync. In samples of the kernel stacks of blocked sshd processes, a shared
append spent 2.8 to 3.7 process-seconds in `ext4_buffered_write_iter`, two spent 8 to 29, and private appends did not show it.
With the capped disk, one spent up to 27. The fsyncs are batched: 600 of them took 46 to 60 journal commits with the shared
file, and 34 to 40 with private ones. Without a network, 300 threads that append and fsync ended within 77 to 85 ms on private
files, and within 80 to 105 ms on one.

## Where a cold storm waits instead

Process-seconds of sshd on one server, in four rounds of 285 standard pushes, two for each build. The sampler competes for the
same cores, so these are rough.

| state | process-seconds |
|---|---|
| runnable | 44 to 55 |
| fsync that forces a journal commit, as that of a directory does | 10 to 30 |
| fsync of a file, waiting for its commit | 4 to 11 |
| the write lock of a file | at most 1.1 |

- Directory fsyncs wait two to four times as long as file fsyncs, so the six needless ones are the first to remove.
- By `perf`, sshd has 84% of the busy time, more than half of it in the kernel, and the test network's tunnel 8%. A round of
  small floor pushes costs a server 12.5 s cold and 1.5 s warm, so a login costs about 37 ms.
- sshd's accept queue does overflow: `ListenOverflows` reached 15,000 on each server in about 50 cold rounds and their checks.
  Its share of the p99 was not isolated.
