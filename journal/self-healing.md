# Self-healing

## The problem

In c79c3ca a loss was inferred from positions that clients happened to quote, nothing compared the servers'
contents, and only an operator could start a repair. That repair held the whole length record and slice graph in
memory, judged data files by their size under `--quick`, and started no epoch unless it had evidence of a restore.
Reproductions showed saved pushes with one copy for ever, and servers returned to service without saved data.
This design replaces the one in [repair.md](repair.md). [closure-check.md](closure-check.md) has its later corrections.

## What does the target already hold?

A copied slice links to slices of the target, so every link needs a lookup. The options were compared on paper.

| option | why not |
|---|---|
| A map from pushed heads to slices, as c79c3ca built in memory | A link may name a commit in the middle of a push. After an outage a lab sends all its commits as one slice, so each of its partial pushes would look missing and be copied twice. |
| The object index | It gives a record's offset, but not its slice or the header's digest. |
| Scan the target's record backwards | A link to an old commit costs the whole record, in every step. |
| Link to the current slice of the commit's branch | The branch of a link is unknown, and a later slice may depend on the one being restored. |
| **An index of slices by the commits in them** | Chosen. |

Indexing by content removed three mechanisms: labels as resume state, the search for orphan parts (a part's key is
the digest of its table), and the completeness flags of the slice graph. It reuses the object index's files and
merges. Each result is read from the entry that it points at, so a wrong index can only cause a needless copy.

The replication cursor became a hint. The first sketch relied on its invariant alone. Comparing the refs at the end
is cheap, and stays right after any restore of the cursor files.

## A lost header or pack

Links hold offsets, so a lost slice cannot be written again in place. c79c3ca copied everything that depended on
it, which after a daily merge is most of the store. Now only the lost commits are copied, and a reader that meets
a broken link asks the slice index. c79c3ca falls back to downloads by hash, with a warning.

Extending a short file with zeros, so that it would no longer look short, was rejected: readers would download the
zeros. A marker records the accepted sizes instead.

## Fences

A repair cannot tell whether a server was restored, so it always starts an epoch. Three attempts failed in the
simulation.

1. `epoch` and `restored` in one append. A cut append left an intact server flagged. The fence now has a
   recognizable nonce, and its mark is no stale flag.
2. Still one append. A power loss kept `restored` and zeroed `epoch` in 1 of 10,000 seeds, which replays as
   corruption. The fence is now durable before any entry of its epoch is sent.
3. A repair was killed after its fence, the disk was lost, and the next repair chose the same epoch, in 5 of 10,000
   seeds. A client with a position of the first flagged the repaired server. Not fencing without the other server
   left 1 in 20,000. The number is now reserved on the other server first.

Epochs from the clock would never repeat, but add 24 bytes to each entry.

## Wrong guesses

- I meant to drop the copying of slices that were committed after a restore, since replication restores a short
  pack anyway. An existing fault test showed the server without its copy in between, so the copying stayed.
- Maintenance first started after any fetch that saw a lagging server. A clone then wrote to the servers.
- A routine scrub was limited to one second, so on a loaded machine a step could hash almost nothing.

## Departures from the proposal

- A record that is corrupt before an intact checkpoint does take its server out of service, but only while the
  other one serves. Left alone, it would make the checkpoints irreplaceable.
- A diverged head becomes `recovered/...` only on a stale server. Branches cannot be deleted, so doing that for
  every split of partial pushes would leave them for ever.
- A single server is not restored automatically, since only its clones know what is missing.

## Cost

`bkv-bench age --pushes 200000`, local directories, an idle 32-core machine, three alternating runs each:

| | c79c3ca | 7634c54 |
|---|---|---|
| filling an empty server | 9.2 to 10.1 s, 575 to 595 MiB | 38.1 to 39.7 s, 198 to 201 MiB |
| `repair --quick` with nothing to do | 1.2 to 1.4 s, 255 to 269 MiB | 0.1 s, 23 to 24 MiB |
| `verify` | 22 to 25 s, 1,145 to 1,154 MiB | 23 to 24 s, 946 to 962 MiB |
| `fetch` without `buckets/` | 235 to 264 MiB | 71 to 75 MiB |

The fill's live heap peaks at 59 MiB; the rest is the collector's allowance. With nothing to do, it reads 72 KB
instead of 67 MB.

Filling is slower, which is the price of bounded, resumable steps. At 40 ms and 12.5 MB/s, one run each on a busy
machine: 1.1 GB of standard pushes took 129 s against 111 s, and 20,000 pushes of 4 KB took 151 s against 46 s.
Small pushes suffer most: they are no longer merged, and their headers and tables are read for the plan, the copy and
both indexes. The index work of a batch does not overlap the next batch. Not tried: indexing a batch from memory.

The code did not shrink. Repair and verification had 2,843 lines, and now have about 5,200: 3,700 in `internal/repair`
and 1,500 in `internal/remote`. The slice index, the two cursors, pacing and the handling of accepted losses are new.
