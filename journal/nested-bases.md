# Version 2 of the merge algorithm, for nested bases

**Problem.** Branches that merge each other daily have several bases at every level, and version 1 recurses through all of them for a key
that several labs edit (GR1). A conflict in those bases also recurs with each update of the key (GR2). The study before this change timed
one merge at 204 s on day 365 with a branch for each analyst, and at 733 s on day 30 between labs.

**Decision.** [Version 2](../docs/format/merge.md#algorithm-version-2) decides a key from the commits that some base lacks. It changes the
hashes of nested merges, so `Options.AllowsVersion2` is off until a remote's format fences out older releases. GR1 and GR2 stay open until then.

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

## Left to do

- Set the option from the remote's format, also in the merge queue, and then remove GR1 and GR2 from the known issues.
- Once every remote has it, delete `write_chain.go`, the write sequences of `writes.go`, and the partial bases of `base.go`: about 400 lines.
  A merge without nested bases needs only the plain fold.
- The work follows the number of keys in which the bases differ, and skips no subtree of new keys. So a short history of very large
  commits is much slower than in version 1 (the table's last row), and a shared table beside 1,000 keys a commit took 6 s. Taking the union
  of the bases' trees for keys that were only added would skip subtrees, but has the prototype's flaw, unless each base is checked against it.
- A rule's replay fails while two concurrent edits of one element are among the commits that some base lacks, and the fold then recurses
  through those days. A table with a conflict every day is still slow, by reading. So is a table whose rows have no key.
- A key under a rule does not get the guard for recent resolutions, since a conflict of the base would prevent resolving by cell.
