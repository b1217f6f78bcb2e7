# Format 2 and its upgrade

## Problem

The [columnar codec](columnar-codec.md) halves the bytes of sensor data, but releases 0.1 and 0.2 take its records for corruption,
and 600 machines upgrade over weeks. A header also did not cover its slice's table, which caused several bugs in healing.

## Where values are encoded

A value is encoded when the clone stores it, so a push to format 2 only copies. Encoding on upload would have kept clones readable
for earlier releases, but puts about 60 ms of CPU time before each standard push, for each server. It was not built.

[performance.md](figures-of-formats-1-and-2.md#bytes) has the last wall times. All series ran at a load average of 55 to 175 on 32 cores,
against the commit before format 2, in alternating runs. CPU seconds in the first series:

| | before | format 2 | format 1 |
|---|---|---|---|
| `import` of 98 MB in 2,700 files | 1.9 | 7.4 | 8.2 |
| its `push` to a pair | 0.48 | 0.26 | 3.0 |
| `clone` | 0.70 | 0.97 | 0.66 |
| local `verify` | 0.39 | 0.74 | 0.80 |
| `export` | 1.4 | 2.7 | 2.4 |
| `import` of 100 MB of random bytes | 0.86 | 0.95 | |
| `import` of 100,000 numeric values of 190 bytes | 0.68 | 0.70 | |

**Missed:** the time from `import` to saved was not to grow on the standard link. For one standard push it grew by 15 to 54 ms in five
series, with 1, 2 and 32 threads: `import` takes 45 to 70 ms more, and the push 25 to 35 ms less. The slowest runs took 1.10 s against
0.88 s. One file of 97 MB that mixes all sets in each chunk went from 4.1 to 4.4 s.

After the codec's start-up cost was cut, it grew by 11 and 16 ms, and the `import` of 98 MB took 4.6 CPU seconds. That push was saved after
2.7 s instead of 3.9 s; at the highest load, before that change, both took 4.8 s.

| choice | reason |
|---|---|
| no frame below 1 KiB | A frame of 2 KB costs 70 to 85 µs, three times its zstd record. The measured 0.453 of git's bytes equals the projection with a limit of 256 bytes. |
| a chi-squared test if zstd gains nothing | It rejects random bytes in 1 µs, against 36 µs in the codec. Skipping every such value could lose float arrays. Random hexadecimal text still takes 0.52 ms instead of 0.14 ms for 37 KB. |
| `verify` also ends a batch after 1 MiB of records | 100 MB of single digits took 2.7 s in one batch, and takes 0.7 s. |
| any write converts a clone | Waiting for the first columnar record would keep two writers, and one numeric value ends that wait. The manifest's end marker for 0.1 is gone. |

## Stopping the earlier releases

They read `format` once for each operation. After an ordinary fence, their push plans again in the new epoch, and would commit.

| option | result |
|---|---|
| the fence first, then the file | In between, 0.2 would see a stale server of format 1, and begin to heal it. |
| an entry of a new kind | They would take it for corruption, and append stale flags. |
| **the file, then a fence with a new nonce, whose mark stays** | They take the mark for the stale flag, and stop. |

Only the last was built. With the real programs, `push`, `sync`, `maintain` and `repair` were paused at 17 points in all,
for each release. None moved a ref after the upgrade, and the pair stayed in service. The resumed command usually reports a stale server, and only the next one asks for an upgrade.
No stored byte can make those programs read `format` again. An upgrade took 1.1 to 2.3 s with a 20 ms round trip, and 3.4 and 5.2 s under
the faults of `bkv-bench history --upgrade`.

A repair after a later loss clears the mark. A command that was paused through both could then commit a slice of format 1, which is valid.

## When format 2 may be written

Not before the fence, or an earlier release's scrub in progress would find corruption. A flag in the file, cleared after the fence, needs two
replaces of one path, and a delayed copy of the first would undo the second. The file instead names the fence's epoch, so it is written once.

A delayed request of a repair can still bring back a file of format 1. So any maintenance step finishes an upgrade that either server shows, and a
push checks the file before it commits an upload that began from its stored state.

## Wrong guesses

- An upgrade looked like a file and a fence. But a new epoch supersedes the positions by which clients notice a restore, so it must also compare the heads.
- As a maintenance step it then waited for the lock of a paused push, and took 12 to 23 s. It now copies that push at once, as `repair` does.
- Pooled zstd coders hold channels, which cannot leave a `testing/synctest` bubble. The codec now uses the stream API and one decoder.
- Two of the first 400 schedules failed a check that compared the bytes of records. The push had discarded its plain upload, and had saved
  the same objects as columnar records.

## Not done

- Deltas. They need a feature name and a record tag.
- A push to a pair of format 1 converts each record twice, on one thread for each server.
- The checks for slices of format 1 also run on those of format 2, which no longer need all of them.
