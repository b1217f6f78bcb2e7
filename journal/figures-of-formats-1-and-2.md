# Figures of releases 0.1 to 0.4

This was the manual's page of figures until format 3 replaced the protocol that most of them measure. They are the baseline of [today's figures](../docs/performance.md).
The pages that it names are those of commit c9f5b82.

benchmarks.md describes the workloads, the links, the standard push and the floor. Every workload
checks its answers, and no check found a loss. Lists and ranges cover all runs of a series.

| setting | hardware |
|---|---|
| idle | one 32-core AMD EPYC virtual machine with 128 GiB and one ext4 disk, which runs clients and servers and nothing else |
| shared | the same kind of machine with other jobs running, so times are upper bounds |
| 22 machines | 2 AMD EPYC servers of 8 cores and 20 clients of 4, with a real 40 ms round trip. The network is tunnelled on those cores, and processor speeds differ by up to 2x. |

A storm is 300 simultaneous pushes to two OpenSSH 9.2 servers, with BBR; release 0.3 uses format 2, and git is 2.39. Its figures
are each round's p99 from process start to exit, in seconds, and ratios compare their medians. Warm means that `bkv agent` holds the
connections. Faults means `--connection-fault-rate 0.05 --packet-faults busiest`: one push in
twenty has a connection reset or black-holed. The floor and git get no faults.

**The targets for storms and watchers are defined on separate machines, where only an [earlier build](#an-earlier-build-on-separate-machines) was measured.**

## What the checks of 0.4 cost

**Only this section measures 0.4.** The others measure 0.3, and have not been repeated.

Storms ran on the idle machine, with the packet link and three alternating runs of each release. No push
failed, was lost or was falsely `partial`. The pushes were measured at 39c4a55, and the syncs at 202ca88.

    bkv-bench storm --packet-link standard --warm FLAGS

| case | flags | 0.3 | 0.4 |
|---|---|---|---|
| **faults** | `--rounds 2` | 1.08, 1.22, 1.18, 1.07, 1.18, 1.07 | **1.34, 1.20, 1.39, 1.25, 1.31, 1.32** |
| the slowest of those pushes | | 1.34 | 1.63 |
| no faults, second rounds | `--rounds 2` | 1.05, 1.02, 1.01 | 1.10, 1.15, 1.11 |
| syncs of one branch | `--rounds 1 --shared-branch main --lazy` | 4.00, 3.48, 3.48 | 3.34, 3.21, 3.33 |

A standard storm sends 23% more requests, since a saved push takes 4 round trips instead of 3, and 5 fsyncs on the first server instead
of 3. Its receipt adds one fsync on the second server, or a round trip on a single server. The median p99 with faults is 17% higher.

A push sends or reads back every byte of each value that it changes. These are KB sent, received and stored for each server when 600 bytes
are appended to each file: means of 3 pushes to a local pair that has had 10,000. A read-back takes about 4 more round trips. New values cost
nothing more.

| files | 0.3 | 0.4 |
|---|---|---|
| 1 of 2 KB | 5.6, 2.7, 6.1 | 8.1, 2.6, 8.6 |
| 1 of 37 KB | 5.7, 2.7, 6.2 | 43, 2.6, 44 |
| 1 of 200 KB | 5.7, 2.7, 6.3 | 5.7, 215, 6.3 |
| 50 of 37 KB | 42, 2.7, 47 | 42, 2,072, 47 |
| 1 of 10 MB | 4.4, 3.4, 5.1 | 7.0, 10,133, 7.7 |
| rename of 50 of 37 KB | 4.6, 3.4, 5.4 | 4.6, 1,932, 5.4 |

So 0.4 **misses** the targets for [stored values](#stored-values-and-small-pushes), whose traffic is now about their size, and a single small file gets no
[delta](#deltas). A resumed push reads back what it reuses: killed at 60%, it moves 1.61x in both directions together.

| local work | setting | 0.3 | 0.4 |
|---|---|---|---|
| `BenchmarkDailyMerges`, in a full and in a lazy clone; median of 3 | idle | not run | 0.45 s, 0.70 s |
| import and commit 20,000 files of 1 KB; two runs | shared | 0.31 to 0.33 s | 0.37 to 0.41 s |
| export that replaces them all; two runs | shared | 2.9 to 3.2 s | 3.5 to 4.2 s |
| merge of a table of 200,000 rows by position; by key | shared | 1.3 s; 0.9 s | 3.9 s; up to 2.1 s |
| `union` merge of 200,000 lines, now declared as `log` | shared | 0.4 s | 1.0 s |

## Release 0.3 on one machine

All clients and both servers run on the idle machine, joined by the packet link. Each build had
three alternating runs of two rounds. No push failed or was falsely `partial`.

    bkv-bench storm --bkv BUILD --packet-link standard --rounds 2 FLAGS

| case | flags | 0.3 | 0.2 | target |
|---|---|---|---|---|
| **warm, faults** | `--warm` | **1.14, 1.12, 1.20, 1.11, 1.02, 1.20** | 4.64, 7.85, 9.25, 9.44, 9.23, 9.57 | 8x faster: 8.2x |
| the slowest of those pushes | | 1.33 | 11.31 | 6x: 8.5x |
| warm, second rounds | `--warm` | 1.03, 1.04, 0.99 | 1.78, 1.87, 2.13 | |
| the same, first rounds | | 1.50, 1.52, 1.49 | 2.02, 2.37, 1.61 | |
| small, warm, faults | `--small --warm` | 0.66, 0.76, 0.72, 0.66, 0.64, 0.66 | 3.49, 7.23, 3.40, 8.89, 8.72, 8.66 | 10x faster: 12x |
| small, warm, second rounds | `--small --warm` | 0.66, 0.61, 0.61 | 1.12, 0.87, 0.82 | 2x faster: a **miss**, at 1.4x |
| the same, first rounds | | 1.56, 1.08, 1.18 | 1.41, 1.41, 1.39 | |
| syncs of one branch, warm | `--warm --shared-branch main --lazy` | 3.34, 4.96, 3.49, 4.17, 3.13, 3.91 | 7.1, 13.5, 6.0, 14.7, 6.9, 13.2 | 5 s; the slowest sync took 5.03 s |

- **The ratios with faults are unstable.** The p99 is the fourth slowest push, and a fault costs 0.2 either about 4 or about 9 s. An
  [earlier series](storm-tail.md#one-machine-with-a-packet-link) gave 4.7x instead of 8.2x, with similar times for 0.3. Both together give 7.7x, a **miss**.
- Of 15 planned faults, the first rounds of 0.3 got 11 to 14, or 7 to 13 with small pushes. All second rounds got 15.
- A first round without faults creates the branches, which takes one more round trip. git slows down as its servers gain branches and packs.
- A warm standard push to an existing branch reads 112 to 127 KiB of index, a **miss** of 100 KiB.
- A timeout ended each run of syncs: those of 0.3 after all checks had passed, and those of 0.2 during the comparison of the values.

| cold pushes, without faults | standard link, `--git` | target | field link, sensor data | target |
|---|---|---|---|---|
| **0.3** | 2.43, 2.19, 2.32, 2.18, 2.14, 1.89 | | 9.9, 10.3, 10.0 | |
| 0.2 | | | 25.1, 28.4, 26.8 | 2x faster: 2.7x |
| the tag `baseline` | 3.28, 3.09, 2.47, 2.77, 2.78, 2.82 | | | |
| floor | 2.00, 1.99, 2.01, 1.85, 1.90, 1.47 | 1.1x: a **miss**, at 1.12x | | |
| git | 3.55, 4.92, 3.61, 4.72, 3.47, 3.83 | 2.5x faster: a **miss**, at 1.7x | 24.1, 23.1, 22.7 | 2.5x faster: a **miss**, at 2.3x |

The field runs use `--packet-link field --corpus DIR --sets 'new-*' --git --rounds 1`. The codec was tuned on that corpus, and git has
`core.compression=1`; level 6 would send 14% fewer bytes.

600 watchers made 300 commits a second, in three runs of 30 s. Times are seconds from commit to saved, and every commit was saved.

| link | p99 | target |
|---|---|---|
| `--packet-link standard` | 0.32, 0.31, 0.34 | 0.3: a **miss** |
| the same with `--link-rate 200 --link-mtu 1500` | 22, 5.7, 25: [overloaded](overload.md) | |

[Other syncs of one branch](hot-branch.md#removing-quadratic-work) had one run each, before the last reduction of their CPU time. Against the target of 5 s, they took
5.0 s with a dead server, 4.9 and 6.0 s with `--table-rules explicit`, and 5.1 to 8.2 s cold: two **misses**. After an outage of one round,
completing 300 lazy syncs took 9 to 48 s, depending on the machine's load and on how much maintenance had already copied.

## An earlier build on separate machines

**This section measures an earlier build of 0.3 on 22 machines, and has not been repeated.** That build had no deltas, and predates
the current send window, lock files, checkpoint scheduling and leases for syncs of one branch.

The servers use ext4 with a journal. sshd has the
cheaper login settings and 600 authorized keys, but no chroot. In each run of
`bkv-bench storm --baseline`, the programs alternate on empty servers.
No push failed or was falsely `partial`.

### Standard pushes, warm

Each column is a run on other machines of the same sizes, so compare only within a column.

| program | run 1 | run 2 | run 3 | target |
|---|---|---|---|---|
| **0.3 with faults** | **1.11, 1.69, 1.04, 0.98** | **1.86, 1.55, 1.31** | **1.74, 1.58, 1.74** | 8x faster than 0.2: 8.6x, and **misses** at 5.9x and 5.3x |
| 0.2 with faults | 9.51, 6.47, 9.21, 9.32 | 9.56, 4.28, 9.21 | 9.72, 9.28, 9.16 | |
| the slowest of those pushes: 0.3; 0.2 | 1.74; 9.76 | 2.14; 10.81 | 1.88; 9.92 | 6x: a **miss**, at 5.1x to 5.6x |
| 0.3 without faults | 1.16, 0.92, 0.94, 0.86 | 1.46, 1.39, 1.16 | 1.29, 1.22, 1.19 | 1.15x the floor: 1.11x, 1.03x. 4x faster than git: 4.7x, 5.8x |
| 0.2 without faults | 1.91, 2.65, 2.18, 2.34 | 2.47, 2.98, 2.82 | 2.29, 2.94, 2.71 | |
| floor | | 1.81, 1.17, 1.25 | 1.46, 1.17, 1.19 | |
| git | | 5.95, 6.59, 9.19 | 3.48, 7.10, 7.44 | |

Receiving 195 MB bounds each server: in runs 2 and 3, the floor alone takes an eighth of 0.2's time with faults. A push whose
connection dies then sends its upload again. Run 3 checked every head, but ended before the comparison of the values.

### Other storms

| case | flags | 0.3 | 0.2 | floor; git | target |
|---|---|---|---|---|---|
| cold | | 2.63, 2.46, 2.41 | 2.98, 2.96, 2.59 | 2.34, 1.90, 1.99; 4.80, 6.66, 7.64 | 1.1x the floor: a **miss**, at 1.24x. 2.5x faster than git: 2.7x |
| cold, faults | | 2.58, 3.07, 2.63 | 9.37, 9.42, 9.34 | | 1.2x the floor: a **miss**, at 1.32x |
| small, warm | `--small` | 0.75, 0.53, 0.62 | 0.76, 0.75, 1.75 | 0.16, 0.21, 0.19; 1.98, 3.91, 5.12 | 2x faster: a **miss**, at 1.2x |
| small, warm, faults | `--small` | 0.47, 0.52, 0.69 | 4.21, 3.39, 3.72 | | 10x faster: a **miss**, at 7x |
| warm, and a fault also hits the standby | `--packet-faults all` | 2.15, 2.43, 2.45 | | | |
| the same behind a proxy that still acknowledges | no `--packet-faults` | 3.60, 3.81, 3.47 | | | |
| warm, faults, and 10% of writers killed or paused | `--kill-rate 0.05 --pause-rate 0.05` | 1.59, 2.00, 1.93 | | | |
| warm, first server silent from before, to `partial` | `--server-fault external` | 2.17, 2.45, 2.08 | 10.9, 9.9, 10.2 | | 1 s more than with both: 0.7 s |
| the same, cold | the same | 3.10, 3.18, 3.21 | 14.4, 16.8, 16.4 | | 2 s more: 0.3 s |
| syncs of one branch, warm | `--shared-branch main --lazy` | 3.58, 4.84, 6.24 | 7.2, 14.1, 9.4 | | 5 s: a **miss** in one round |
| the same, cold | the same | 6.39, 7.78, 6.22 | 9.4, 18.4, 15.2 | | 5 s: a **miss** |
| the same, warm, first server silent; one round | both | 7.03 | | | 5 s: a **miss** |

- The three rows without a target ran on the machines of run 2, which then took 1.6 to 1.7 s without faults.
- **3,000 simultaneous pushes overload a pair.** The p99 was 55 to 74 s against a floor of 10 s, and 3 to 7% exited 5. Each push
  reads 1.5 MB of the others' entries. Those runs had no send window, and did not complete the comparison of the values.

### Watchers

600 watchers on 22 machines make small commits at Zipf-distributed rates (`bkv-bench watchers`). Times
are from commit to saved, in seconds, in one run each. Every commit was saved.

| commits a second | duration | p50 | p99 | slowest | target for the p99 |
|---|---|---|---|---|---|
| 298 | 10 minutes | 0.21 | 0.55 | 1.14 | 0.3: a **miss** |
| 300, with a fault in 4.9% of syncs | 10 minutes | 0.21 | 0.82 | 1.96 | 0.8: a **miss** |
| 806 | 1 minute | 11 | 56 | 65 | |
| 1,797, with `--zipf-exponent 0.5` | 1 minute | 17 | 70 | 85 | |

So one pair serves 300 commits a second, and is overloaded at 800. 3,000 watchers have not been measured.

## Pushes over HTTP

On the idle machine, `bkv-bench storm --http` took 0.96, 0.95 and 0.96 s with the earlier build of 0.3, against 0.81, 0.85 and 0.82 s
with 0.2: **17% slower**. [Other cases](storm-tail.md#release-01-over-http) were measured only with release 0.1.

## Bytes

Edited and stored values [cost more in 0.4](#what-the-checks-of-04-cost). `bkv-bench codec` replays public sensor data, and divides the growth of a server by the size of git's thin packs.

| data | format 1 | format 2 | target |
|---|---|---|---|
| new files, geometric mean of 8 sets | 1.07 | **0.45** (0.31 to 0.86) | 0.5 |
| edited and appended files, 4 sets | 6.0 | 1.03 (0.36 to 1.83) | 1.0: a **miss** |

The codec was tuned on those sets. On the new files it encodes 44 and decodes 198 MB per CPU second, in one run on the shared machine:
**misses** of 100 and 250.

These are median seconds for values from those sets, with a pair over HTTP on the standard link without
faults, on a shared machine. The standard push had 9 runs, and the large one 3.

| | `import` | `push` | `import` to saved | `clone` | local `verify` |
|---|---|---|---|---|---|
| 1.7 MB, without the codec | 0.17 | 0.54 | 0.72 | 0.31 | 0.02 |
| 1.7 MB, format 2 | 0.21 | 0.51 | 0.74 | 0.29 | 0.03 |
| 1.7 MB, format 1 | 0.22 | 0.57 | 0.80 | 0.31 | 0.03 |
| 98 MB, without the codec | 0.25 | 3.5 | 3.9 | 3.1 | 0.15 |
| 98 MB, format 2 | 0.62 | 2.1 | 2.7 | 1.6 | 0.13 |
| 98 MB, format 1 | 0.54 | 3.7 | 4.3 | 3.1 | 0.11 |

- A standard push that has the link to itself is saved about 15 ms later than without the codec: a **miss**. With 12 pushers
  at 1 MB/s each, the p99 of `push` falls from 1.6 to 2.1 s to 1.0 to 1.1 s.
- A remote of format 1 has the costs without the gain, since each push converts the records. Upgrade it.
- `commit`, values below 1 KiB and random data take the same time as without the codec.

### Deltas

Deltas also trade CPU time for bytes. Here each version appends 600 bytes to files of 37 KB. The server is a
local directory, so fewer bytes save no time. These are median milliseconds of 3 runs, on 4 threads of a loaded machine, with
the slowest run in parentheses.

| | 1 file, 33 versions: without | with deltas | 500 files, 5 versions: without | with deltas |
|---|---|---|---|---|
| KB on the server | 284 | **43** | 10,808 | **2,933** |
| `commit` of the last version | 23 (54) | 22 (24) | 12 (15) | 262 (373) |
| its `push` | 42 (45) | 24 (25) | 31 (36) | 131 (153) |
| its `pull` | 23 (25) | 30 (37) | 183 (216) | 356 (412) |
| `clone` | 62 (68) | 114 (115) | 239 (389) | 1,401 (1,849) |
| lazy `get` | 21 (26) | 33 (35) | 16 (17) | 24 (25) |
| `verify` of the remote | 81 (121) | 57 (88) | 278 (423) | 1,099 (1,411) |

`import`, a local `get` and a local `verify` take the same CPU time, and a clone takes no less disk space. It stores a value
that has arrived as a delta in a plain record. The times of `pull`, `clone` and `get` above also include a columnar encoding, so they are upper bounds.

### Stored values and small pushes

`bkv-bench bytes --cases stored` divides the traffic with one server, in both directions, by the size of the values. The target is 0.05.

| incompressible values | rename | copy | revert | pull and revert in a lazy clone |
|---|---|---|---|---|
| 4 of 10 MB | **0.0001** | **0.0002** | **0.0001** | **0.002** |
| 500 of 37 KB | **0.001** | **0.002** | **0.0002** | **0.003** |
| 2,000 of 2 KB | **0.021** | **0.023** | **0.001** | **0.046** |
| 20,000 of 200 B | 0.21 | 0.21 | **0.006** | 0.47 |
| one of 37 KB | **0.048** | 0.11 | 0.07 | 0.26 |

The **misses** are tree nodes, at about 41 bytes for each new key, and the fixed cost of a push. A value is sent again to a remote of
format 1 or with an accepted loss, if only another branch has it, or if it is beyond the
[limits of the search](format-2-architecture.md#values-that-an-ancestor-has).

| `bkv-bench bytes` | measured | target |
|---|---|---|
| growth of a server by a push of one 200 B value; means of 1,000 and of 4,000 pushes | 3.0 and 3.2 KB | 2 KB: a **miss** |
| pull of 2,000 edits scattered over 1 and over 40 million keys | 5.4 and 10.7 MB | 4 MB: a **miss** |

Changed tree nodes are stored whole. They are half of such a push, and nearly all of such a pull.

## Bad links

One client reaches a pair on OpenSSH through a TCP proxy that limits the rate, adds the round trip and counts
every byte. Both servers share the rate, unless a row gives one for each. Values are 17 KB and incompressible, and a ratio
is the bytes sent (for a clone, received) over their size, for each copy. The machine was shared. There was no packet
loss, and each figure is one run unless it is a range. Figures marked † are from an earlier series with another proxy.
Both tables measure earlier builds of 0.3, and have not been repeated.

| case | 0.1 | 0.2 | 0.3 | target |
|---|---|---|---|---|
| push of 20 MB at 1 Mbit/s and 600 ms, while another lab pushes every 2 s | 2.26x, 750 s † | 1.03x, 353 s | **1.03x**, 342 s | 1.1x |
| the same with 5 MB at 0.1 Mbit/s | exit 5 † | 1.05x, 852 s | **1.06x**, 864 s | 1.1x |
| push of 20 MB at 20 Mbit/s and 40 ms, each connection cut after 1 MB | exit 6 † | 1.14 to 1.21x, 30 to 33 s | **1.16 to 1.23x**, 28 to 31 s | 1.5x |
| the same with 3 MB | exit 6 † | 1.45 to 1.51x | 1.47 to 1.54x | 1.5x: a **miss** in one run of three |
| the same with 10 MB of 250 KB values | exit 6 † | 1.33 to 1.35x | **1.33 to 1.39x** | 1.5x |
| the same with 4 MB, each connection cut after 150 KB | exit 6 † | 1.35 to 1.71x | 1.31 to 1.43x | |
| clone of 20 MB, each connection cut after 1 MB | 1.24x † | 1.05x | **1.05x** | 1.5x |
| push of 24 MiB at 3 MB/s and 40 ms, killed at 60% and run again | 1.61x † | 1.08x | **1.07 to 1.09x** | 1.15x |
| the same at 6 MB/s | 1.61x † | 1.10 to 1.13x | **1.10 to 1.13x** | 1.15x |
| the same at 3 MB/s for each server | | 1.08 to 1.10x | **1.11 to 1.14x** | 1.15x |
| the same over HTTP, at 3 MB/s for both; for each | | 1.06 to 1.08x; 1.08 to 1.10x | **1.07 to 1.08x; 1.08 to 1.11x** | 1.15x |
| 10 clones of 3 MB from servers at 1 and 100 Mbit/s and 100 ms | 1.9 to 25.9 s † | 1.9 to 2.8 s | **1.9 to 2.8 s** | 2x the 1.9 to 2.3 s of two fast servers |
| a clone's first push of 5 MB, cold, at 300 Mbit/s and 40 ms | 1.1 to 1.3 s | 1.5 to 2.8 s | 1.1 to 1.4 s | faster than 0.1: a **tie** |
| the same at 150 ms | 3.3 to 3.5 s | 4.8 to 4.9 s | 3.1 to 4.0 s | the same |
| the same once the clone knows the link's rate; median of three | 3.5 s | | **2.8 s** | faster than 0.1 |

**Aborted requests.** These are the seconds of the push of `bkv-bench resume --megabytes 200 --abort-rate RATE`, over HTTP,
for three seeds, with the releases alternating. The target is to be faster than 0.1.

| aborted | 0.1 | 0.2 | 0.3 | 0.3 on format 1 |
|---|---|---|---|---|
| 5% | 9.8, 9.6, 9.7 | 11.6, 10.2, 11.0 | **7.8, 8.2, 9.3** | 10.0, 10.7, 11.4 |
| 15% | 10.3, 10.8, 10.5 | 11.0, 11.7, 11.4 | **8.9, 9.1, 8.8** | 11.6, 11.9, 12.5 |
| 30% | 12.4, 13.0, 12.6 | 15.4, 14.7, 14.1 | 14.4, 11.4, 11.2: a **miss** in one run | 14.3, 14.8, 14.0 |

The gain is that of format 2, which sends 24% fewer bytes. On format 1, or with incompressible values, such a push is
9 to 17% **slower than 0.1**, in part because failures shrink its parts.

**Watchers on slow links.** `bkv-bench watchers --watchers 100 --bandwidth 125000` made 10 commits a second, at 1 Mbit/s
for each connection, on a remote of 50,000 pushes and 2 million objects. In runs of 3 and 4 minutes, a commit was saved
after 0.4 s at the median and **1.0 and 1.1 s** at p99, and the slowest after 1.5 s; the target is 5 s. Each index run was
uploaded once; the largest had 553 KB. Each server receives 0.3 checkpoints a second. That was measured later, in one run of 100 s
on a remote of 6,000 pushes, with a median of 0.48 s and a p99 of 1.16 s.

Limits:
- Failures that close a whole SFTP connection shrink the parts, whatever their cause.
- An interrupted append is split, and is continued only after four interruptions (known issues).
  A push of a few connections' worth can exceed 1.5x: 1 MB sent 2.4x with connections cut after 150 KB.
- Each checkpoint, index manifest and cursor needs one connection that outlasts it. Index runs and `reserve` are appended in pieces of 16 KiB.
- Over SFTP, a push of up to 2 MiB is one batch, and its other requests wait behind it.
- At 0.1 Mbit/s, the first data looks like a stalled connection, which costs one more login to each server.
- A killed push loses about one second of its upload, so 24 MiB exceed 1.15x on faster links than those above.
- A killed download loses its reads in progress. Over HTTP these are up to 12 MiB.

## Pulls and lazy clones

`bkv-bench age` writes a pair through bkv's own push and upkeep code, without syncs, with 600 branches and
16-byte values. `bkv-bench pull` takes bytes and round trips from both servers' access logs. Each figure is
the worst run, before / after `bkv maintain`, on the shared machine.

| objects | 400,000 | 4 million | 40 million | target |
|---|---|---|---|---|
| pushes | 10,000 | 100,000 | 1 million | |
| pull of 2,000 new objects: KiB of index | 14.0 / 10.6 | 15.3 / 11.0 | **20.8 / 12.7** | 32 |
| the same: sequential round trips | 6 / 7 | 7 / 7 | 7 / 7 | 8 |
| pull with nothing new: KiB, in 2 or 3 round trips | 10.0 / 5.1 | 7.0 / 5.1 | 14.8 / 5.2 | 24, in 4 |
| push with nothing new: KiB | 8.4 / 3.5 | 5.4 / 3.5 | 13.2 / 3.5 | 24 |
| lazy clone and one `get`: seconds | 1.08 / 1.01 | 1.38 / 1.19 | 1.35 | 1.5 |
| the same: KiB | 172 | 182 | 230 | 512 |
| comparing equal servers: KiB | 2.9 / 2.5 | 24.7 / 3.4 | 19.7 / 10.6 | 64 |
| comparing servers 2,100 objects apart: share of the index | 43% / 46% | 7.4% / 6.8% | 1.4 to 2.2%, a **miss** in 4 runs of 6 / 0.8% | 2% at 40 million |
| bytes stored for each push, beyond its objects | 3,454 | 3,532 | 3,721 | 4,096 |

A pull reads exactly the stored bytes of its objects. Before `maintain`, a comparison reads several index runs
for each hash. By calculation, at 400 million objects a pull reads about 2 KiB more and a lazy `get` about
280 KiB, while comparing equal servers takes about 110 KiB. Stores of 1.5 TB have not been measured.

## Merges

| case | command | setting | result | target |
|---|---|---|---|---|
| merge base, 50,000 commits a side | `bkv merge-base` | idle | 9 to 13 ms | 20 ms |
| merge of those, scattered over 1 million keys | `bkv merge` | idle | 231 to 259 ms | 0.5 s |
| each side under its own prefix, 40 million keys | `bkv-bench merge --shapes prefixed` | idle | 21 ms; one run | 50 ms |
| lazy fetch, merge and push of 50 labs' day, 2 KB values | `bkv-bench lazy` | shared | 2.6 to 2.8 s; 2.8 to 3.3 s under heavier load | 3 s |
| the same, the first time in a new clone | | shared | 30 to 35 s, to fetch 1 million commits: a **miss** | |
| the scattered merge in a lazy clone that has its own side | `bkv-bench transfer` | shared | 6.9 to 7.6 s | 10 s |
| the same with neither side, which moves 209 MiB | | shared | 13.0 to 15.3 s: a **miss** | |

Beside git 2.56 on the same histories (`bkv-bench merge --git`, shared machine, data in memory):

| history | bkv | git |
|---|---|---|
| scattered: merge base; merge | 14 to 16 ms; 0.32 to 0.44 s | 97 to 144 ms; 2.9 to 3.8 s |
| criss-cross with 400 merges, on disk | 0.13 to 0.16 s | 15.6 to 16.7 s |
| 50 labs into one branch | 0.17 to 0.30 s | 1.3 to 1.6 s |

## Local work and memory

Times are from `bkv-bench local` on the idle machine; those of one key are medians of whole processes.

| case | result | target |
|---|---|---|
| import and commit 1 million values of 100 B | 0.88 to 0.89 s | 2 s |
| import and commit 50,000 values of 37 KB | 1.0 to 3.8 s | 4 s |
| `commit` of one key, at 1 and 40 million keys | 6.8 to 7.3 ms; 7.2 to 7.7 ms. The `put` before it takes 7 to 9 ms. | 11 ms |
| `get` of one key, at 1 and 40 million keys | 5.6 to 6.0 ms; 6.1 to 6.6 ms: a **miss**. `bkv --version` takes 4.8 ms. | 5 ms |
| `Open`, `Get`, and `PutBytes` with `Commit`, in the Go API (shared) | 0.13 ms, 0.06 ms, 2.8 ms | |

| peak anonymous memory | MiB | target |
|---|---|---|
| a standard push | 4 to 7 | 48 |
| import, export and full clone at 35 to 40 million keys | 390, 328, 420 | 512 |
| storing and reading a 4 GiB value | 288, 43 | 512 |
| a merge with 5 million conflicts | 397 | 512 |

## Repair

On the local directories of `bkv-bench age --pushes 100000` (4 million objects, 0.4 GB), from a lazy clone, in one run
on 4 cores of a busy machine.

| command | time | peak resident MiB |
|---|---|---|
| `repair --quick` of an empty server | 36 s | 209 |
| `repair --quick` of a stale server that lacks only `format` and `buckets/` | 13 s | 218 |
| `verify` of both servers | 14 s | 406 |

With nothing to do, `repair --quick` reads 77 KB. Only the memory of `verify` grows with the number of pushes.
