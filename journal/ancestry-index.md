# Merges without the whole history

## The problem

The commit graph holds a commit only with all its ancestors. So a lazy clone's first `pull` of `main` downloaded every commit of the fleet, and each later fetch every new one.
`bkv-bench age` had one merge, at the end, which hid that. With daily merges in both directions, at 200,000 pushes, a lab's first pull took 182 MB and an analyst's merge 384 MB.

## What an index can prove

A path proves that A is an ancestor of B. That A is *not* one needs every commit of B above A's generation, since any of them could have A as a parent.
That is a day or two of the fleet for a lab that pulls daily, and all history for one that never pulls. So no index can be both small and checked against hashes.
I only reasoned about the rejected options.

| option | result |
|---|---|
| Hints only; the walk still decides | Rejected. At least 100 bytes for each of about 20,000 commits a pull, where the target is 200 KB. |
| A clock in each slice's header, with a ref as a chain | Rejected. It needs no maintenance and no lookup. But one commit can be in the slices of two refs, as when two machines compute one merge, and a clock then gives a wrong base. |
| The highest generation of each author, in each merge commit | Rejected. It is sound and inside the hash, but changes every merge's hash, and says nothing about merges, which have no author. |
| The topology alone, read backwards until the walk ends | Rejected. About 30 KB a day, but a retired lab among the heads costs all days since. |
| Labels in the object index | Rejected. A lookup there costs 1.4 KB for each run. |
| **Chains and clocks on each server, and an answer counts only if both give it** | Chosen: [ancestry.md](../docs/format/ancestry.md). One wrong or forged index costs only time. Two that are forged alike are not detected. |

Three choices made it simpler than the prototype:

- A clock holds positions instead of sequence numbers, so a base's hash is one read.
- There are no overrides. A stored clock omits its commit's own position, so labs that pull one commit have equal bytes, which are stored once.
- Chains follow from the graph alone. A reader therefore adds unindexed commits with the builder's code, and a stale index is no special case.

The index has 88 bytes for each push. Building both from nothing took 12 s and 108 MB at 200,000 pushes.

## What else grew

**Wrong guess:** that the merge bases were the cost. With the index they took 0.25 to 0.7 MB of a merge that still read 57 MB. Each row is one change, at 200,000 pushes and 40 ms, over HTTP unless it says SFTP.

| cause | change | before | after |
|---|---|---|---|
| All heads had about one base, so their order was that of their hashes. A step after a stale lab had a day of the fleet as its own commits | version 2 starts from the head with the newest base | 26.5 s, 57 MB | 6.9 s, 5.2 MB |
| A read of a lab's moves grew from 2 KB | generations predict its size | 1.4 MB of records | 0.8 MB |
| Tree nodes where several runs meet were missed one step after another | download them for all steps at once | 6.1 s | 5.4 s |
| The check for reapplied changes compared every lab's keys, in a pull with two bases | the short side's own changes rule it out first | 31 MB | 0.8 MB |
| A batch of 32 lookups counted four times towards reading a run whole | only for runs up to 1 MiB | 22.6 MB of object index | 5.4 MB |
| A fetch read a day of each record to see that the old head is contained | ask the ancestry index | 15.9 MB of records | 3.6 MB, and 1.0 MB of index |
| A clone read 8 KB of history for each branch, and discarded it | 16 KB in all, if there is an index | 13.9 MB over SFTP | 3.1 MB, with the next row |
| A clone read each record from its start, and then its end | the listing gives the size | 3.8 MB of records | 1.9 MB |
| `maintain` read every record three times, and listed every pack | above 256 refs, only the passes that are due | 22 MB over SFTP | 0.13 MB |
| A local merge of 600 heads made 1,200 searches, and one through all history for each retired lab | one pass with a bit for each head | 2.5 s of CPU in the graph | 0.4 s |

The guess about large batches had no effect on an export of 62,090 values. Without any of it, a `get` of a chain of 32 deltas took three more round trips, so it stays for small runs.

**A failure:** without an index, I let a pull walk on demand, in steps of 64, 256, ... generations, instead of downloading all history. At a million pushes one lab read 58 MB, but two others read 0.9 and 1.3 GB
in about 140 s. I did not find the cause; a search in generation order probably reaches the low generations of labs that never pull. I discarded it.

## Measurements

`bkv-bench age --pushes N`, and then `bkv-bench daily`, which [benchmarks.md](../docs/benchmarks.md) describes: 600 labs, stock OpenSSH behind a proxy with 40 ms and 100 Mbit/s, and a login for each command.
Bytes are all that both servers send, of which the logins are about 8 KB. Each figure is one run on 4 cores of a busy machine, so bytes are firm and seconds are not.
A clone with the whole history computed the same merge hashes at both ages. "Before" is format 3 with merge version 1, and was not run at the higher age.

| | case | before, 199,366 pushes | 199,366 (day 14) | 990,200 (day 69) | target |
|---|---|---|---|---|---|
| G1 | a new lab's first `sync` | 24 KB | 23 KB | 24 KB | 20 KB |
| G1 | `log -n 10` | 37 KB | 35 KB | 30 KB | 100 KB |
| G1 | first `pull` of `main`, two labs | 182; 181 MB, 35 s | 64; 69 KB, 1.8 s | 1,438; 92 KB, 3.4; 1.9 s | 200 KB |
| G1 | the next day's | 57; 54 MB | 97; 93 KB, 2.0 s | 425; 82 KB, 2.2; 1.7 s | 200 KB |
| G2 | a new analyst's clone, merge of 50 labs and `main`, and push | 97 s, 398 MB | 8.8 s, 8.3 MB | 9.8 s, 10.6 MB | 2.5 s, 3 MB |
| G2 | the next day's fetch, merge and push | 37 s, 96 MB | 15.0 s, 20.6 MB | 15.8 s, 24.6 MB | 1.5 s |
| G4 | `maintain` with nothing to do | 22 MB | 125 KB | 145 KB | 1 MB |
| G4 | `push --tags` with 10,000 saved | 0.74 s | not changed | not run | 0.3 s |
| G5 | a merge of 50 labs with all history and nodes local, three runs | 9 to 11 s, with downloads from a local path | 0.32 to 0.33 s | 0.31 to 0.41 s | 1 s |
| | the same for 600 labs | | 2.8 to 3.0 s | 2.7 to 3.0 s | |

The commands over SFTP took at most 167 MiB of anonymous memory. The merge of 600 labs had up to 440 MB resident, mapped files included. The first `maintain`, which builds both indexes
and scrubs, took 283 and 419 MiB. With 5 tags the push takes 0.55 s, so most of that row is the login.

**Extrapolated to 25 million pushes, not measured:** the manifest grows from 0.6 to 15 KB on each server, which each pull reads, and the index to 2.2 GB. The analyst's bytes grew 1.2 to 1.3 times for five
times the age, with the depth of the tree and the runs of the object index, which gives 17 and 35 MB. The local pass still reads the topology back to the oldest head once, so it grows with the age of a retired lab.

## One index suffices

At first a reader required both indexes, so with one server down every lab that pulled downloaded the whole history. The comparison also assumed that the two are never wrong alike. By reading:

| fault | both wrong alike? |
|---|---|
| Bit rot, a torn or zeroed block, a short file, a block of another segment | No. Each block's checksum is seeded with the segment and its position, and the manifest has a digest. |
| Healing, `remote copy`, or the manual's backup and seeding commands | No. None copies `buckets/`. |
| A flipped bit in the indexing machine, before the checksums are computed | One index is wrong for good, since later segments build on it. |
| That, and then an administrator's `rsync` of the whole store directory to the other server | **Yes,** and nothing would have noticed. |
| A bug of the builder | Yes, and readers run the same code. Only the tests against a plain walk cover that, as they do for the local commit graph. |

| option | outcome |
|---|---|
| Verify the claimed bases against the commits that the merge downloads | Rejected. That shows that a base is a common ancestor, but not that no better one exists, which is the negative claim above. |
| Bind each index to its server, so that a copy is rebuilt | Rejected. It keeps the need for both servers. |
| **Build each segment twice, and hash the commits again for the second build** | Chosen. No ordinary fault then stores a wrong index, so a copy is harmless and one index suffices. It reads the merged segments twice, and adds nothing to an idle step. |

What is given up: a forged index on one server can change a lazy merge while the other server offers none. bkv makes no promise about a hostile server.
`TestOneCorruptIndexGivesNoWrongAnswer` and `TestFaultOfTheIndexingMachineFailsTheConfirmation` check the two halves of the argument.

## Open

- **G2 is missed.** [lazy-merge-reads.md](lazy-merge-reads.md) continues with that.
- A remote stops using the index after the accepted loss of a commit.
