# Reads of format 3, and an object index without a global order

## The problem

Format 2 had one length record. It told a reader which slices were new, and its offsets were the cursors of the object index. Format 3 has a record for each ref, and
no skip links. Three costs of 0.4 also had to go:

- Each lazy lookup read every entry after the index's cursor, and up to 256 of their tables. In a burst that was 290 KB for each lab.
- `maintain` with nothing to do read 1.4 GB, and `log -n 10` 79 MB, at 200,000 pushes.
- An export of 10,000 small values read 48 MB, of which 45 MB were lookups.

## The catalog

The index needs intervals of a log on which concurrent maintainers agree. A reader needs to know where the index ends, or a missing object costs the whole history.
I only reasoned about the rejected options.

| option | result |
|---|---|
| A watermark for each ref: its last indexed sequence | Rejected. With 3,000 branches and 10,000 tags each step would rewrite 200 KB. It is also inexact: a push can copy a linked slice to a server that has no move for it. |
| Append slices parents first, so that the catalog is always closed under links; feed cursors in a replaced file | Rejected. The first move of a lab that joins late links to a year of history, so a rebuild has no bounded step. |
| Newest first, with the frontier in a replaced file | Rejected. B skips a slice that A has listed, B's file replaces A's, A dies, and A's frontier is a permanent hole. |
| **Newest first; the frontier and the feed cursors are in the batch, and a batch counts only if it names its predecessor** | Chosen. One file, one rule. A corrupt batch breaks the chain, so it is detected exactly, and a torn one is not mistaken for it. |

An entry with the slice's digest as its key says that the index has that slice. Readers and maintainers stop there.

An entry must name its slice, which may be in a side file. An offset in the catalog would fit in the old 24 bytes, but cost a round trip for each object. An absolute offset in the pack would need
a listing of 40 KB for each side file. So entries have 31 bytes.

**Wrong guess:** that the frontier could be plain links. A batch that had room for 64 of a day's 2,400 pushes stored the others, and the next one looked each up, which made the index's
cache read whole runs: 82 MB a day for both servers. With a list of links that are known to be new, it is 14 to 31 MB, merges included.

## Fetch

| decision | alternative | measured |
|---|---|---|
| Records give their own hashes, so a large slice's table is not read | tables are 40 bytes an object, 80 KB for 2,000 | 3.6 KB of index for one push of 2,000 values. Ten pushes take 13 to 15 KB, and 20 KB through `pull`; 24 KB before the seen sequence sized the read of the record |
| Read a ref's record once a slice links to the same ref | one round trip for each push | 17 round trips for 810 pushes on three branches |
| That read passes slices that the walk already has | my first version stopped there, at each merge | 131 round trips before; 126 and 20 for a deferred history |
| No progress file: commits are stored last, and four table entries sample a part | a file of 400,000 digests at 1.5 TB | an interrupted fetch and its resumption read 0.7% more than the records |
| One second of the link in flight, and a flush every 2 s | 16 MiB and no flush: concurrent requests end together, and a kill at 90% of 5 MB lost everything | 1.3 MB is read again. A fast link pays one round trip |
| A history beyond the eager limit is discarded, and sequences predict that | keeping the part that was read | see `log` below; a lazy clone of 336 pushes fell from 244 to 8 KB |

## Seeing is not saving

**Wrong guess:** that a head on both members could be recorded as saved. The second server gets an entry once that is durable on the first, but its own entry may be unsynced, and a killed
writer leaves no note. A later push trusted that record and exited 0. The simulation reported a broken first promise in 10 of 400 schedules.

| option | result |
|---|---|
| Only an own push counts | Safe, but `status` in a new clone is never saved, and each follower's first `sync` after a move writes to a shared record. |
| The witness | Only the newest few can be found. |
| The age of the record | No proof after a failed fsync. |
| **An unsynced confirmation of 27 bytes in the record, sent with the witness** | Chosen. No round trip and no fsync. Its loss only makes a later push repeat the move. |

## Lookups

Stress tests had shown that the tracked heads should come before other labs' entries. With 3,000 tracked heads that is not enough: a search that took the newest heads first read
68 KB for a key two pushes behind `main`. Preferring the links of the slices that earlier lookups have visited gives 33 KB, against 21 KB in a clone with one branch.

The prototype for bulk reads stored each child's location beside its node, which changes the format and adds about 20% to nodes. A pack's `.index` has the same information, at 40 bytes
an object. A lookup samples the index, and reads that file once it is cheaper than the remaining lookups. In the test that is 122 bytes a value, against 1,041 without the file.
Two mistakes cost 11 MB of an export of 17: concurrent batches did not wait for the file, and a sample in hash order lay in one run, which was then read whole.

`log` first read commits on demand in every walk. That doubled the bytes of a whole log on format 2, and a killed one no longer resumed. So the caller states the count that it expects.
With the first round of a deferred history kept, `log -n 10` read 627 KB: the parents of those 50 commits had no known link, and each needed the index.

## Measurements

A few runs each, on a machine whose load reached 80 on 32 cores, through two `bkv-fileserver`s with 40 ms and 100 Mbit/s. The remote has 100 labs with 24 pushes a day, two daily merges of 50 labs into `main`, which each lab
merges, a branch with pushes of 35 values of 16 bytes, and one push of a million such values. A test fixture wrote it, so `main`'s trees are smaller than real merges make them.

| in a new lazy clone | 5,100 pushes | 24,500 pushes |
|---|---|---|
| the clone of `main`; an idle fetch | 36; 1.8 KB | 21; 1.8 KB |
| `log -n 10` | 33 KB, 0.5 s | 34 KB, 0.5 to 1.0 s |
| `log -n 100` | 536 KB, 0.9 s | 537 KB, 0.8 to 1.6 s |
| the whole `log` | 8.4 MB, 1.4 s | 36 MB, 3.4 to 3.9 s |
| a cold `get` among a million keys | 24 KB, 0.8 s | 29 KB, 0.8 s |
| an export of the 11,760 and 16,800 values of the small pushes | 1.3 MB, 1.5 to 6.5 s | 2.1 MB, 2.0 to 6.7 s |
| an export of 10,000 of the million | 10.4 MB, 3.9 s | 6.5 MB, 2.3 to 3.3 s |
| an update of both indexes with nothing to do | 65 KB | 60 KB |

With 3,000 branches on local servers, an idle fetch of all reads 1.8 KB, and one after a push 3.7 KB of index. Indexing a burst reads 4.1 KB for each push, for both servers together.

A full clone of a million small and 6,000 large values from local paths took 1.7 to 2.7 s and 333 to 450 MB of memory, against 1.9 to 2.0 s and 293 to 312 MB in format 2. A lazy clone's
`fetch --prefix ''` of it read 66 MB of index instead of 370, and took 15 s against 14. Half of that CPU time is the local store's `Has`, which stats its manifest after each miss.

## What the ported tests found

Most of [these tests](ported-tests/reads-and-syncs.md) were expected to need only new paths. Each row was a fault of the product.

| fault | cause | now, and the rejected option |
|---|---|---|
| A fetch never pushed back a head that a power loss had removed | A cached entry was settled by its age, which a clock that is an hour ahead gives at once. | The head must also have a copy on the other server. Never settling would read each tag with a lost confirmation in every fetch. |
| One flipped bit in a reply made an ancestor look diverged | "Records give their own hashes" is safe for a download, where the closure check follows, but not for a negative answer. | The header has the digest of the commit records: 8 bytes a slice. A check against the table would cost a request for each. |
| A wrong delta with a valid CRC passed `verify`, and hid its intact copies | Nothing bound its bytes to the address, and a read stopped at the first copy that passed the CRC. | The header has 8 bytes for each delta, and a rejected copy leads to the other files. Decoding in `verify` would need every base. |
| A reader chose a head whose history no server had, and `status` said `ok` | The record showed the ancestry, so nobody read the commits. | Between two servers the record decides only for mirrored pushes, which covers a push in flight. |
| A power loss could free the name of a tag that a clone had stored | The fetch stored a provisional entry. | A barrier, once for each clone. |
| A corrupt header on every server made intact records unreadable | Only a repair used the copy in `.index`. | A lookup does too. |
| Every clone warned of a replaced slice, and asked for a repair | Links still lead there. | A reader with a finding reads `absent`. |
| 32 concurrent lookups took 16 minutes to fail, with a timeout of 30 s | Each waited for the index's slot, and then for its own timeout. | A timeout during the wait counts for the waiter. |
| Four clones that pushed in lockstep left 240 pushes unindexed | They all read one witness count, which was never the sixteenth. | A clone whose count has passed that value checks, with a probability of one over its step. |
| Without `buckets/scrub`, the status forgot that a repair had found a slice without a copy | That was the only record. | A copy outside `buckets/`, written when the count changes. `absent` would make every walk ignore the slice. |
| An idle index update read 27 bytes for each slice of the last batch | The progress is in that batch. | An empty batch follows a long one. |

## Open

- An idle poll of one branch reads 1.7 KB, which is 72 MB a month at one a minute, before SFTP's overhead. The target is 50. Half is the two `state` entries, and the rest the two last entries.
- A fetch that finds a slice absent on one server, and reads it from the other, reports nothing, since that server may only be behind. The scrub finds a real loss.
- A whole history costs one request and about 750 bytes for each push, or more where small neighbours are coalesced. Format 2 embedded the commits of 64 pushes in a header. Only an ancestry index avoids that.
- One extent of up to 4 MiB stays on a slow server if the other has served nothing yet, since only a completed request shows a rate.
- A full clone downloads a value whose loss was accepted, and which a repair has restored since, only when a command reads it. Format 2 fetched those once in each epoch.
