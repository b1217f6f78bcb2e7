# N11, N16: a lazy log omitted a commit

**Found by** reviews of the key index, and listed by the independent check of 9dcd9345. Both are narrower now, and both remain for a forger with write access.

## N11: a merge against the three-way rule

- **Cause.** A lazy log traces only the writers and the merges of concurrent writes, and assumes the three-way rule for the others.
- **Fix.** Each merge of bkv has a merge record. One without it also gets the term `u`, so that every query compares it, and it is an event of `blame` with or without an index. No format changes, and bkv's own histories cost no more.
  A lookup that misses the mark in a run of release 0.5 gives the earlier answer, and no worse one.
- **What remains.** A merge that imitates the record. Only computing each merge again would expose it, and that needs the rules and resolutions of its author.
- **An attempt at that.** Comparing every merge since the first writer ends it. For a prefix with one commit, a lazy log then took 507 requests and 0.8 MB after 200 random steps, and 1,911 and 3.8 MB after 800, against 56 and 21 KB.
  Only the merges whose parents have different latest events need that, but if the labs pull daily those are all, and `-n` could stop at none of them. It was not kept: bkv makes no such merge, and whoever can push one can also forge the indexes (N16).
- **Test.** `TestLazyLogHasAForeignMergeThatDropsAWrite`.

## N16: a wrong entry with a valid checksum

- **Cause.** A query trusted one server's index.
- **Fix.** It reads both concurrently, and walks the history if one lists a commit that the other excludes. Each is computed separately, so a memory fault changes only one. A lazy import, which asks the index whether a file is new, gets the same check.
- **Cost.** For `log --key` with 99 results, 123 requests and 172 KB, against 83 and 146 KB. A query also contacts the second server, and waits once until a silent one is detected, which took 0.5 s in a test.
- **Without a peer.** A step now compares each commit twice, the second time from objects that it hashes again, and builds each run twice. A memory fault fails the step, as it does for the ancestry index.
  That doubles the comparisons, and the bytes that a merge of runs downloads. Rebuilding both key indexes of 180,000 keys took 0.93 to 1.01 s of CPU, against 0.50 to 0.51 s, in three alternating runs. Walking the history whenever one server is down was rejected, since every lazy import would load the remaining server with that.
- **What remains.** Forged indexes, and a wrong run that release 0.5 has built. No commit has a digest of the index, and adding one would change hashes, so only a walk could show an omission.
- **Tests.** `TestWrongEntriesOfOneKeyIndexChangeNoAnswer`, `TestKeyIndexAnswersBesideASilentPeer`, `TestMemoryFaultOfTheIndexingMachineStoresNoWrongEntry`, `TestRunWhoseBuildsDifferIsNotStored`.

## Second reading of the argument

**Both stay open.** A forged history has other bytes than an honest one, and a full clone answers rightly from them, without any authentication. Only the cost keeps a lazy clone from doing so.
That a hostile client is outside the [guarantees](../../../docs/guarantees.md#what-a-server-must-provide) makes the forgery unpromised, and not unavoidable.

- The parts that release 0.5 has caused need no forger. `remote upgrade` stops that release, and could have both key indexes rebuilt then.
- For N11, a merge could be marked `u` whenever a key differs from what the three-way rule gives, whatever its record says. The indexer would compare each merge with its base once, instead of every query.
- For N16, the scrub could rebuild a sample of the runs and compare them, which bounds how long a forgery lasts. Only a walk excludes it from an answer.

None of these was built. Marking needs the bases of each pair of up to 3,000 parents. A rebuild at the upgrade would make every lazy import walk the history until it ends, and a sample of 64 commits in each step finds one among 25 million after 200,000 steps on average.

## Two further attempts

**N11: a term for each directory in which a merge differs from every parent.** That is what `log --prefix` selects, so it needs no base and no trust in the record. A query looked it up as an unlisted candidate, so that a run of release 0.5 would contradict nothing.
N11's test then passed, and so did `TestKeyIndexAgreesWithAPlainWalk`. But each changed directory must be compared with parents until one is equal. For one merge of labs that had each added 100 keys, in memory:

| parents | object reads before | with the term |
|---|---|---|
| 100 | 437 | 60,387 |
| 600 | 3,333 | 2,945,996, in 16 s on a busy machine |

That is quadratic, and a step compares twice. Marking a wide merge `u` instead would make every query read all parents of each daily merge. Omitting the term there would leave the forger that merge. It was not kept.

**N16: compare every listed commit with its parents.** That ends the added commits, but not the omitted ones, so N16's test would still fail. After 800 random steps, a lazy `log --key` with 134 results took 1,333 requests and 2.2 MB, against 163 and 0.27 MB.
A `log --prefix` with 77 results took 623 and 0.77 MB, against 404 and 0.60 MB. It was not kept, since a forger would choose the omission.

## An attempt: rebuild both key indexes at `remote upgrade`

After the fence against release 0.5, the upgrade deleted and rebuilt the key index of one server, and then that of the other. Lazy clones thus always had one index on a pair. That took 40 lines.
With wrong entries in both indexes, the answers of a lazy clone differed from a full one's before the upgrade, and agreed after it.

| `remote upgrade` of a local pair of release 0.5 with 50,000 commits, in three alternating runs on a busy machine | time | CPU |
|---|---|---|
| as it is | 0.03 to 0.11 s | 0.03 s |
| with the rebuild | 48 to 59 s | 89 to 104 s |

At that rate, 25 million commits take 7 to 8 hours. **It was not kept,** for that cost and for these gaps, which were found by reading:

- A single server, which N16 mostly concerns, has no index meanwhile, so every lazy import of a new directory downloads the history.
- A lab that is merging old runs during the deletion writes their entries back, and the rebuild skips what they cover. The fix would thus be likely, and not certain. Another cursor token would exclude that, but ends both indexes at once.
- A repeated command starts again, unless a new file records its progress. Without that, it can delete the first index while the second is incomplete.
- A rebuild should stop at a tree node that was lost after its indexing (N40). A trial of that was inconclusive, since its control had no usable index either.

An operator who suspects an index gets the same result by deleting `buckets/keys` on one server, running `maintain`, and repeating that for the other.
