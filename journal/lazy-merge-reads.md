# The round trips and bytes of a lazy merge

## The problem

At 200,000 pushes, an analyst's merge of 51 heads took 8.1 s and 8.7 MB, and the next day's 31 s and 72 MB. A lab's second pull took 0.7 to 1.3 MB. I logged each request, and the callers of each download,
over OpenSSH at 40 ms and 100 Mbit/s. The causes on the second day:

| cause | cost |
|---|---|
| The [provenance check](merge-provenance.md) downloaded a day of the fleet's commits to find their forks | 10 s; 22 MB of records |
| Its reference lacked a day of the fleet, so it compared 871 runs and merges | 8 s; about 30 MB |
| Each level of the trees took 15 to 25 round trips: three samples of the object index, and after each the index files of packs, eight at a time | 4 s |
| Undoing the runs, the steps and the check each missed nodes in a wave of their own | 3 s |
| A lookup read a bucket of 1.2 KB in each run | 6 MB |

**The roofline.** The specification makes a step read both ends of each own run, about 20 nodes of 2 KB for each lab: 1.7 MB on the first day. On the second, one lab has pulled a newer `main` than the first
head, so its own commits are 131 runs, and the nodes take 3.3 MB. With lookups by hash, the commits and seven levels take three round trips each, and ancestry about 15: 1.6 s after a login of 0.5 s.
G2 allows 2.5 s for three commands, whose logins alone take 1.5 s, and the clone of 614 branches alone reads 2.9 MB. So G2 needs held connections and a cheaper clone as well.

## Changes

Each row adds one change to those above it. Times are single runs on a machine with a load of 60 to 300, so only the bytes are firm. Every row gave the same merge hashes.

| change | first merge | second merge | second pulls |
|---|---|---|---|
| before | 8.1 s, 8.7 MB | 31.4 s, 72.3 MB | 1,348 and 744 KB |
| [Forks in the ancestry index](../docs/format/ancestry.md#model) give the runs, so only their ends are downloaded | 7.1 s, 4.0 MB | 17.7 s, 43.4 MB | 136 and 121 KB |
| The reference is the base with the most ancestors, of up to 64 | | 10.6 s, 12.1 MB | |
| After a sample from many packs, a batch is looked up at once, and without pack indexes | 5.7 s, 4.1 MB | 8.0 s, 11.3 MB | |
| The merges of the undoing and of the check join the one prefetch; the second prefetch is deleted | 4.1 s, 3.9 MB | 5.9 s, 11.2 MB | 134 and 125 KB |
| Buckets of 12 entries instead of 40, for an index that is 2% larger; three runs | 4.4 to 4.6 s, 2.9 MB | 6.0 to 6.9 s, 7.8 MB | 123 and 115 KB |

At 990,200 pushes, `bkv-bench daily` went from 8.5 to 2.9 MB for the first merge, from 32.8 to 8.6 MB for the second, and from 1,143 and 468 to 264 and 104 KB for the second pulls.
The two merges took 7.9 and 17.8 s before, and in two runs afterwards 4.8 to 5.6 s and 7.5 to 12.0 s.

**The forks.** The runs of a merge change its hash, so the index must give exactly those of the graph. A run of the index can have other children inside, and a run of the graph can change its chain.
An edge that leaves a chain shows both. It carries its child's chain, so a reader counts only the children that the heads contain, and the answer does not depend on other branches.
Edges from merges are omitted, so a pull adds none, and a day of 600 labs has about 7 KB. The random histories of `TestAnswersEqualThoseOfAPlainWalk` compare the runs with a plain walk.
The fuzzer found that a forged count of forks made a reader hang, so a query now reads at most a million.

**The reference.** A lab's generation follows its rate of pushes, not its last pull, so the newest bases were a bad guess. The count of ancestors is a function of the graph, so full and lazy clones still agree.

**The cost.** The larger prefetch is wasted where every node is local. A lazy clone's merge of 600 labs went from about 3.2 to 3.9 s of CPU. Expanding a level on all cores was faster in six of seven pairs of runs,
by about 10%. On day 365 of `BenchmarkDailyMerge` (40 labs, one table and 20 keys a commit), a merge took 1.4 and 1.7 s at a load of 200, in one run each.

## What failed, or was only reasoned about

| option | outcome |
|---|---|
| Call a batch scattered if half of a sample of 16 has distinct packs | An export from 20 labs counted too, and went from 10.0 to 11.4 MB. It now takes 32 packs. |
| Coalesce the reads of a run only across 256 bytes instead of 2 KB | The second merge took 6.6 instead of 7.8 MB, but an export of 1,000 values 325 requests instead of 239. Not kept. |
| Read all nodes of a commit's slice by address | Not built. A slice has the right edge of its commit, about 70% of the needed nodes. But some node on each level is elsewhere, so no round trip goes, and with small buckets it would save about 1 MB. |
| Forks sorted by the parent's chain | Not built. A lab would read less than a day's forks, at two more round trips and a directory in each segment. |

**A wrong guess:** that maintenance would replace runs with the old bucket size. An idle step reads no run, so every lookup found them corrupt and searched all slices: 2.6 GB for one merge.
No release has written such runs, but a later change of the layout needs a new file name.

## Exports

A slice has its values in key order, so the objects of a scan are neighbours. Reading the range between the hits of a random sample left an eighth of each batch outside, and an export of
10,000 of a million values went only from 13.2 to 5.6 MB, or stayed above 8. With the first and last hash in the sample, three prefixes take 0.95 to 0.97 MB and 2.1 s, instead of 10.6 to 13.2 MB and 3.6 to 4.4 s.
An export of 62,090 values from pushes of 35 gains nothing, and stays at about 10 MB, half of it pack indexes.

## The advice after a conflict

It checked for indirect merges in the commit graph, which a lazy clone first had to download. Asking the index instead would take a lookup for each move of each record. So the advice uses a graph in memory of the commits
that the heads add. That can be a day of the fleet, but does not grow with the age. It lacks the ancestry among accepted commits, so `--exclude`, which must never miss a refusal, asks the index for that.

## A count that varied with the load

`TestLongHistoryIsNotDownloadedOneCommitAtATime` once counted 313 requests for a lazy clone, against usually 245. A slow author uploads more and smaller parts, and the clone searched the table of each
three times. Two of those searches look only for commits, and now skip the parts without any. Starved of CPU under the race detector, 4 earlier runs took 242 to 302 requests, and 12 later ones 244 to 247.
A part with commits still costs requests, so the count still follows the number of those.

## Open

- A lazy fetch takes a request for each push that is too far from its neighbour. Only copies of commits in later headers, as in format 2, would avoid that.
- [analyst-day.md](analyst-day.md) continues with the round trips of the clone, the fetch, the merge and the push.
