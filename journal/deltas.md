# Deltas

## Problem

With the [columnar codec](columnar-codec.md), edited and appended files still took 2.6 times the bytes of git's thin packs, and
one set 12 times. An edit of one row sent its whole blob. [deltas.md](../docs/format/deltas.md) specifies the result.

## Depth 1 or chains

`bkv-bench codec`, as the growth of a server over git's bytes. Depth 1 is commit 4de8c00: each delta is against the last standalone
version, until their sum exceeds a standalone record.

| | battery-append | co2-daily | co2-monthly | sensor-tables | geometric mean |
|---|---|---|---|---|---|
| no deltas | 4.09 | 0.44 | 1.81 | 12 | 2.51 |
| depth 1 | 2.62 | 0.38 | 1.02 | 2.11 | 1.21 |
| chains of 32 | 1.87 | 0.37 | 0.92 | 1.83 | 1.035 |
| **and suffix frames** | 1.83 | 0.36 | 0.91 | 1.83 | **1.027** |

**Missed:** the target was 1.0. In the two sets above it, nodes, commits, headers and entries alone take about as many bytes as git's packs.

Depth 1 looked simpler, and is not. Its base may be in any ancestor, so the closure check would need a proof of that, which the
experiment lacks. In a chain the base is in the parent, where the walk of the commit already finds it. Chains seemed to need a lookup for
each link, but 8 bytes for each earlier base reduce that to one. A lazy `get` at depth 32 read 562 KB instead of about 55 KB, beside
20,000 other keys.

Milliseconds of CPU time, as medians of 3 alternating runs with a local directory as the server, on 4 threads of a loaded machine:

| | 1 file, 33 versions: none | depth 1 | chains | 500 files, 5 versions: none | depth 1 | chains |
|---|---|---|---|---|---|---|
| lazy `get` | 17 | 16 | 33 | 16 | 25 | 34 |
| `pull` of one version | 18 | 21 | 24 | 183 | 877 | 884 |
| `clone` | 42 | 150 | 165 | 730 | 3,075 | 3,308 |
| KB on the server | 284 | 91 | 43 | 10,808 | 3,404 | 2,933 |

## The frame

These are projections from payload sizes, with an earlier and larger slice header. Each row changes one thing.

| | mean over git's bytes | time to encode the corpus |
|---|---|---|
| **default zstd level, depth 32** | 1.082 (measured: 1.084) | 136 ms |
| depth 8, 16, 64 | 1.211, 1.129, 1.075 | |
| levels fastest, better, best | 1.101, 1.080, 1.043 | 64, 309, 3,505 ms |
| without the common prefix and suffix | 1.080 | 146 ms |
| also a columnar frame of the rest | 1.065 | 347 ms |

The corpus appends only 2.5 KB at a time, where a suffix frame takes 530 bytes instead of 642. For 10 KB of the same log it takes 1,123
instead of 2,385, and for 30 KB 2,767 instead of 7,104. So it was kept, although the mean gains less than 1%.

## Where deltas exist

| choice | reason | cost |
|---|---|---|
| Clones store every object whole. | No local read follows a chain, corruption affects one object, and any object can be evicted. | A clone saves no disk space, and a download encodes each target again. With columnar records, that made `pull` and `clone` take 4.5 times the CPU time, so it now writes plain ones. |
| `commit` encodes. | Only then is the parent known, so a version that was only staged is never a base. | 1.1 ms of CPU time for each edited value of 39 KB |
| A push decodes each delta again. | The cache also holds unverified downloads. | 0.45 ms for each such value and server |
| A delta has its target's hash and a checksum. | Scans, scrubs and copies need no base. | 36 bytes; and only `verify` and `repair` find a forged delta |

[performance.md](figures-of-formats-1-and-2.md#deltas) has the wall times.

A full clone of 20,000 appends to one log, on a loaded machine:

| | downloaded MiB | CPU seconds | MiB in the clone |
|---|---|---|---|
| no deltas, 3 runs | 726 | 31 to 33 | 730 |
| targets as columnar records, 2 runs | 29 | 347 and 352 | 735 |
| **targets as plain records**, 1 run | 29 | 84 | 934 |

## Wrong guesses

- The newest cached delta of a blob seemed to describe its chain on the server. A copy to another key replaced it by a shallower one that was
  never sent, and chains grew until a lazy `get` failed beyond depth 1,024. The cache now keeps the deeper one.
- The downloader assumed that its cache never downloads, but that of a lazy clone did. Chains were read link by link, in 100 round trips,
  and a cycle recursed for ever. 2,000 simulated schedules had passed; two directed tests found it.
- `verify` first encoded each base that it only held in memory, and took 3.9 CPU seconds instead of 1.8.

## Not done

- A chunk has one base, although an edit that moves a boundary spreads its old bytes over two.
- These are sent whole: a value that shrinks from chunks to one blob, one that is renamed and edited in one commit, and one that the
  leader of a merge queue has merged.
- `repair --quick` names a lost base, but not the versions that need it.
