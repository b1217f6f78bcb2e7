# Version 2 of the merge algorithm, for nested bases

**Problem.** Branches that merge each other daily have several bases at every level, and version 1 recurses through all of them for a key
that several labs edit (GR1). A conflict in those bases also recurs with each update of the key (GR2). The study before this change timed
one merge at 204 s on day 365 with a branch for each analyst, and at 733 s on day 30 between labs.

**Decision.** [Version 2](../docs/format/merge.md#algorithm-version-2) decides a key from the commits that some base lacks. It changes the
hashes of nested merges, so it was off until format 3 fenced out older releases. The sections up to "Changed tests" describe its first form, which
merged the bases in every key. [Its base tree now follows from one side's own commits.](#a-base-from-the-own-commits)

## Options

| option | outcome |
|---|---|
| Cache virtual bases on disk | Keeps the hashes, but every new clone pays the whole recursion. Not built. |
| Replay every commit onto one base, as whole trees (the prototype) | 0.1 to 0.2 s with 1,000 keys a day, since it skips subtrees. But if a merge has dropped one of two equal changes, the replay applies it again. The base then has a value that no base has, and a head's write of that value is lost. Rejected by reasoning. |
| Current writes for every key, as first specified | Wrong under a rule: an edit of one field is the only current write, and carries along another field that a resolution had discarded. Comparing the trees with those of version 1 showed such a case. |
| Current writes for each cell | Needs a writer of synthetic tables, and rows without a key have no identity. Not built. |
| **Current writes without a rule; a verified replay with one, and the old fold as its fallback** | Chosen. |

## Wrong guesses

I took "the base has the value of its current writes" for safe. It is not, if a head has resolved a merge of the same bases otherwise, and
then writes exactly that value: the write looks like no change. An order-free check counted such losses: a clean merge lacks the value of a
commit that a head has, and that descends from every other write. The histories are those of the model test with 6,000 seeds, which have
three values for each key, random resolutions, and about 33,000 nested merges.

| variant | version 1 loses | version 2 loses | of those, where version 1 conflicts |
|---|---|---|---|
| Current writes | 42 | 51 | 29 |
| The base of a recently resolved key is a conflict, which the heads' writes settle; a head's own value is no excuse | 45 | 6 | 0 |

The check also counts a value that one head changed and restored, for which three-way merging takes the other side, so 6 is an upper bound.
The next section classifies them. The price is conflicts: of the nested merges, 1,877 conflict only in version 2, and 2,343 only in version 1.
42 are clean in both with different trees, and 13,293 with the same.

## The possibly lost writes, classified

That check was not kept, so a reviewer rebuilt it from the description, for the same 6,000 seeds. It is wider: it has all 115,060 merges, of which 33,709 are nested, and also
writes that every head contains. So its counts contain the kinds of the 45 and the 6, but are not those numbers. It leaves out the key with a rule.

| the merge lacks the last write, and | version 1 | version 2 (nested only) | verdict |
|---|---|---|---|
| a head that contains the write has another value, from a resolution that a head with the written value lacks | 284 | 29 | Right: a person chose that value. |
| the write restored the value of a base, and the other side has such a resolution | 47 | 2 | The ordinary three-way result. |
| no write or resolution gave the other side its value since the bases | 1 | 0 | **Wrong:** [RA1](bugs/bug-RA1-repeated-change-is-lost.md). |

The counts are by a program, and six histories of these classes were traced by hand. The wrong one (seed 3715) reduces to a history whose bases are not nested, so version 2 would not have ended it.
With the fix, that class is empty. Of 115,057 merges in version 1, 61 clean ones became conflicts, and no other got another hash. Each of the 61 would discard a write for an older value that its
writer had seen. The first check missed most of them because it needs a write that descends from all others. They were not read one by one.

## Measurements

40 labs in memory, 4 cores of a loaded machine, wall time of one merge; each gave the predicted tree. The command is
`go test ./internal/merge -run '^$' -bench DailyMerge -benchtime 1x -daily-days N`.

| history | day | version 1 | version 2 |
|---|---|---|---|
| analysts' branches, one shared table | 10 | 0.91 to 1.08 s | 0.31 to 0.46 s |
| the same | 30, 365 | 11 s and 204 s of CPU, in the study | 0.41 s, 0.35 to 0.40 s |
| labs merge each other, one shared table | 10 | 5.5 to 6.0 s | 0.19 to 0.25 s |
| the same | 30, 365 | 733 s of CPU on day 30, in the study | 0.25 s, 0.24 to 0.39 s |
| analysts' branches, 1,000 keys a commit | 10, 30 | 6.8 s and 24 s of CPU, in the study | 1.7 s, 1.2 s |
| labs merge each other, 1,000 keys a commit | 10, 30 | 123 s of CPU on day 10, in the study | 1.5 s, 1.8 s |
| analysts' branches, 17,000 keys a commit | 4 | **0.55 s** | **40 s** |

Ranges are of three runs, alternating on day 10; the other figures are single runs.

Batching the lookups that find a merge commit's own writes took the table of day 10 from 0.76 to 0.41 s (analysts), and from 0.51 to 0.20 s
(mesh).

| conflicts of one daily updated key, always resolved with the newest value | day 5 | 10 | 100 |
|---|---|---|---|
| labs merge each other, version 1 | 91 | over 100 s to run | |
| the same, version 2 | 27 | 27 | 27 |
| analysts' branches, version 2 | 2 | 2 | 2 |

## Changed tests

`TestResolvedConflictOfADailyUpdatedKeyDoesNotRecur` let each lab keep its own value, for which a new conflict is right. It now takes the
newest value, with and without a rule, and also requires that a kept value conflicts. It and the test of GR1 pass with the option, and
remain expected failures without it. The model test accepts a merge that the older model of the check of replaced fields refuses, if it
equals the unchecked fold; that check is the same in both versions.

## A base from the own commits

**Problem.** All figures above are for 40 labs. With the user's 600, one analyst's merge on day 5 took 53 s in version 2 and 76 s in version 1. A profile
showed why: each of its 360 steps has other bases, and those differ in every key that the fleet wrote in a day. The cost was the labs times the fleet's keys.

| option | outcome |
|---|---|
| Skip the subtrees that one commit has added | Keeps the results. With 100 to 200 keys for each lab and day, nearly every leaf is at a boundary, so it would gain little. Not built. |
| Verify once that every base has the values that the writes predict, along a spanning tree of the bases | Keeps the results, but reads the commits that some base lacks. If one lab never pulls, that is the whole history. Not built. |
| Decide the keys with one chain of writes on the heads, and merge the rest on projected trees | The same flaw. Not built. |
| **Undo one side's own commits on its tree, and merge the bases only in the keys where that fails** | Chosen. A step costs what its head has changed. It changes some results, which no release has produced. |

The rejected prototype also replayed commits, and applied again an equal change that a merge had dropped. Here the replay is strict (`tree.Patch`): it must
lead from the other side's value to the own side's, and an equal change is a mismatch. An unbranched run of commits counts as one change, so a lab's 23 pushes of a day cost as much as one.

Seconds for one merge, lowest to highest of three runs, old and new alternating, on 4 cores of a machine with a load of about 60 (`BenchmarkDailyMerge`):

| history | merging the bases in every key | own commits |
|---|---|---|
| 40 labs, 1,000 keys a commit, day 10: analysts; labs merge each other | 2.35-2.65; 2.12-2.58 | 0.08-0.10; 0.05-0.06 |
| 40 labs, 17,000 keys a commit, day 4 | 39.6-44.3 | 0.26-0.35 |
| 40 labs, one shared table, day 10: analysts; labs | 0.52-0.69; 0.27-0.32 | 0.58-0.59; 0.25-0.38 |
| 600 labs, 100 keys a commit, day 5 | 53 (one run) | 4.2-4.7 |
| 150 labs that all edit one table of 150 rows, and add 100 keys, day 5 (one run each) | 34 | 23 |

### An oracle without bases

The model tests compare the code with the specification, so they cannot find a wrong specification. `TestLastWriteOfKeysWithTwoValuesIsNeverLost` states what users
expect instead: a write that descends from every other write and resolution of its key gives the result. With two values for each key, it found these in about a million cases:

| found | cause | change |
|---|---|---|
| 9 in version 1, also in 0.4 | The check of [RA1](bugs/bug-RA1-repeated-change-is-lost.md) required the write to descend from a base. It is enough that it has seen that base's value. | The check is wider. |
| 1 in version 2 | I had kept the plain base for a step with one. A side that has merged a revert, and then writes the old value again, equals that base. | Every step of version 2 uses the own commits. |
| 18 in version 2 | The merge of the bases had the value of the own side's last write, which then looked like no change. | Such a base is a conflict, which the heads' current writes settle. |

The last change has a price: if two labs write the same value and a third replaces it after seeing only one of them, a nested merge now conflicts with two heads, as every merge does with three. In that
workload, where half of all writes are equal, conflicts rose from 4.8 to 12.8 for each history.

Two kinds remained, with 7 cases in 2 million: a side that had the value of all its bases counted as unchanged, and a value that only came from another order of merges replaced
a resolution. [The provenance check](merge-provenance.md) ended both.

### Segments

`TestNestedMergesKeepSegmentsWithTheirManifest` gives labs the same contents in different segments. It found merges whose segments were not those of their manifest, in three ways: two sides changed the
manifest or one segment equally, so nothing was contended; a merge of bases mixed segments; and the own commits do not show the segments that an earlier merge has replaced. The first two were in version 1 as well.
The fold now sees equal changes, so it reads a subtree that two heads have added equally. 5,000 seeds pass.

### Deleted and changed tests

The shortcuts of version 1 for nested bases are deleted. Three tests compared them with the full recursion; two are now the oracle above, and one checks that the index of writes changes no result.
Two directed tests need histories with wrong merges of earlier releases, which they now build with the model of that recursion, since today's merge refuses or corrects those.

## An independent review

Model-labelled. The reviewer had not written version 2, and compared the specification, the model in the tests and the code by reading, by new seeds, and by mutations.
The reviewer did write [the provenance check](merge-provenance.md) and its model, which [another reviewer has checked](merge-provenance.md#an-independent-review).

| question | finding | change |
|---|---|---|
| Does the specification determine the result? | Not in three cases: the earlier heads' value of a key that a rule merges, the rules of bases whose rules file conflicts or is malformed, and the elements of an absent or unreadable value. Code and model agreed on the first. | All three are specified. |
| | A replay in step 5 could replace a later resolution, as specified. | The specification, the model and the code are fixed. |
| Does the model follow the specification? | Yes for version 2: it tests the three rows of the base tree directly, where the code undoes and replays runs. It does not model the rules file, segments or incomplete records, which have their own tests. | |
| | No for the check of replaced edits under a rule. The model compares fields, where the specification and the code merge in two orders. The test excused one direction, and seed 3564 fails in the other, also before this review. Both only concern a conflict. | The test counts that direction, and bounds it. |
| Does the code equal both? | Otherwise yes, on the seeds that were run. One of them, 3578, showed a needless conflict of the new check. | Fixed. |

Of 26 mutations of the code, the tests at first missed 7:

| mutation | outcome |
|---|---|
| A replay does not count as a use of the rule; the first head ignores the number of parents | These change hashes. The model test now checks the record and the order, and has heads that are merges. |
| Step 5 settles a failed provenance check; that check skips a key for which earlier heads contend | Directed tests now fail. |
| The provenance check skips steps with one base | It is equivalent, so that case is deleted. |
| The writes of an own merge with too many keys to index are ignored | An own run nearly always makes such a key irregular as well. A directed test now fails. |
| A write stays current although a later one replaces it | It differs only if a resolution has restored the earlier value, and then gives that value instead of a conflict. A directed test now fails. |

## Left to do

- With 600 labs, the check of coincidental bases still makes one search for merge bases for each head.
- A table that hundreds of labs edit daily spends its time in the check of replaced edits, which compares each head with each of its bases against the first head.
- A contended key still reads the commits that some base lacks. If some labs never pull while others merge each other, that is the whole history.
- A rule's replay fails while two concurrent edits of one element are among the commits that some base lacks, and the fold then recurses
  through those days. A table with a conflict every day is still slow, by reading. So is a table whose rows have no key.
- A key under a rule does not get the guard for recent resolutions, since a conflict of the base would prevent resolving by cell.
