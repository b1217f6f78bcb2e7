# A merge takes only values that someone has written

**Problem.** Two labs write the same value, and one reverts its write. A branch that merges both writes and then the revert has the old value. One that merges the second write
and the revert at once has the new value. Both are ordinary three-way results. Where such branches met, one value looked like a change, and could replace a later write or resolution:
[7 of 2 million cases](nested-bases.md#an-oracle-without-bases). Three earlier checks had each closed one form of that ([RA1](bugs/bug-RA1-repeated-change-is-lost.md)).

That rate was of the workload. With several commits a day and merges of older commits, the unchanged code lost a last write in 7 of 50 histories, all with three values or under a rule.

## The invariant

**A step replaces one side's value only with a value that a commit which that side lacks has written or resolved.** Anything else is a conflict.

By induction, a commit then has the value of any given ancestor, or one that was written since. Three things follow:

- A write that descends from all others gives the result, since nothing was written after it. The oracle needs no exception.
- A step with one base needs no check, since a side that differs from that base has written its value. A merge after 50,000 commits reads none of them.
- In another step, an unwritten value is that of any one base, the *reference*, or was written by a common commit that the reference lacks. Those commits are usually one lab's previous day.
  Only if the step takes such a value are the winning side's own commits read.

## Options

The rejected ones were only reasoned about.

| option | outcome |
|---|---|
| Make the revert that replaces an unseen equal write a conflict | It must know whether the unchanged side has written the key, which is every own commit of every merge. Old histories keep such merges anyway. |
| Check at the merge that loses the write | That merge can have one base, so again every merge reads all own commits of one side. |
| Treat a resolution as a write in version 2 | Closes seed 198 only. |
| Suspect only the values of the bases, as the earlier check did | Free, and incomplete: if both labs revert, and each revert is merged with the other's write, the merge of those has a value that no base has. |
| **Suspect the reference and the common commits that it lacks** | Chosen. It replaces both checks of reapplied changes. |

A value inside an unbranched run reached no merge, but only a list of all descendants shows where a run forks. Up to 128 common commits are each compared with their parent.
For more, counted over all steps, the descendants are listed if they are at most 16 times as many.

## Wrong guesses

- I first counted a resolution only for whole values. A resolution that discards a clean edit of another field then conflicted again in the next merge.
- A whole value under a rule can equal an old one by a merge of fields, so only its elements are checked.
- Step 5 had the same fault by another route. The edits that a head lacked formed a chain of whole values, and the replay carried along a field that a merge between them had taken. The replay now meets the invariant too.
- I then let a resolution count for every element in which it differs from a parent. 2 of about 250 new histories of tables lost a write: a merge resolved one cell, and took the other cleanly. It now counts only where that parent would not have taken the element anyway.
- I also checked the steps of version 2 that have one base. A mutation without that survived, and the induction shows why, so it is gone.
- I skipped a key if the own runs lead from the other side's whole value to the own side's. Under a rule the base can have a third value, and 1 of about 400 histories of fields lost a write.
- A failed check first went to step 5. The choice of the reference could then have changed a hash, so only a resolution settles it.

## Evidence

The oracle of last writes has no exception. A case is one element in one merge. After the last change, 11 million cases in 1,200 new histories lost no write: two values, three values,
deletions, JSON fields and table cells in equal parts, half with every run grouped. Those five use `-two-value-histories N -first-seed S` of `TestLastWriteIsNeverLostInIrregularHistories`. The code also equalled
the model, which has no reference and checks every key, in 3,000 new histories.

The invariant says nothing about heads that agree. If both labs revert and each revert is merged with the other's write, the merge of those two is clean and has the withdrawn value, as in git.
And it holds only from merges that had the check: a value that a release up to 0.4 has chosen against it counts as a change.

## An independent review

Model-labelled. The reviewer had written none of this, and checked it by reading, by mutations, and by 150 new irregular histories (`-first-seed 910000`), in which no write was lost.

| question | finding | change |
|---|---|---|
| Is the induction sound? | Yes. A run at the time of an earlier merge only splits further in a later one, so a net change of the old run is one of a new run. | |
| Do full and lazy clones agree? | Yes. The reference and the runs are functions of the graph, and each candidate is then decided exactly. | |
| Does the invariant exclude every lost decision? | **No.** One analyst resolves a conflict with a side's value, and another with a new value. In version 2 their merge was clean and took the new one, since that write has the other value as a parent's. Version 1 conflicts. No generator resolves with a new value, and the oracle says nothing of concurrent decisions. | Step 5 keeps the conflict: `TestResolutionWithANewValueConflictsWithAConcurrentOne`. No clean merge gets another hash. |
| The oracle of last writes | Stricter than before: no exception, and the same bound on conflicts for the old workloads. | |
| `TestLastWriteOfAKeyWithTwoValuesSurvivesRegularBases` | As strict. It requires one conflict with its reason, and that loses no write. | |
| `TestMergeMatchesBruteForce` | **Weaker:** it accepted the unchecked result for any key, so it could not notice a missing check. | It accepts that only if a merge of the history violates the invariant for the key, which 3 of 5,000 need. Without the check it now fails. |
| `TestVersion2MatchesItsModel` | **Weaker:** a tolerated conflict ended the comparison of all other keys, and an older tolerance also excused a missed provenance conflict under a rule. | Both are closed. |
| `TestMergeNeedsNoHistoryAndSurvivesAnyIndex` | Stricter: each case still requires the hash, and two now forbid the download. | |

## A write inside a run

Seed 50271 of `TestVersion2MatchesItsModel` showed [a missed conflict](analyst-day.md#a-missed-conflict). The model was right about that merge, but the cause was in an earlier one, and in the specification. Reduced:

1. Two labs with nested bases write 0 and 1. One resolves that conflict with 0, and the other with 1.
2. The first then writes 1, and 0 again, in one run.
3. Their merge has a base in conflict. Step 5 found the last write current, and took 0.

Step 5 counted single commits, but the invariant and the search for candidates count the net changes of runs. So that merge had a value without a write, and the induction failed for its descendants. The review above missed that.

| option | outcome |
|---|---|
| Compare every base with the base tree | Costs the steps times the bases, and leaves the invariant broken, on which the steps with one base rely too. Not built. |
| Search each common commit instead of each run | Undoes [the gain of lazy merges](lazy-merge-reads.md). Not built. |
| **Step 5 requires a net change of a run** | Chosen. It reads nothing more, since step 5 has those commits already. The merge of item 3 is now a conflict, and no clean merge gets another hash. |

A replay under a rule had the same fault, and had no check at all where the rule cannot read a value, as after a deletion. One function now checks all three.
The model has the new condition. Since model and code had shared the fault, the test now also requires the invariant itself of every merge that it makes.

In about 26,000 new histories from seed 1,000,000, no merge broke the invariant. Four differ from the model, each also before this change. All concern the check of equal changes, and the model is unchanged:

| seeds | difference | by reading |
|---|---|---|
| 1007998, 1008458 | Only the code has a conflict, under a rule. | The model compares fields, where the specification merges in two orders. The test tolerates that only for the other of two messages. |
| 1021971, 1022976 | Only the model has a conflict, among three heads. One head deletes a key, and another has a concurrent write of the deleted value, which the merge takes. | The specification allows it, since the base tree of those two heads lacks the key. The model asks only the commits of that base. Merging the deletion with that write alone also keeps the value, but a merge of just the two heads deletes the key. |

## Costs

With half of all writes equal, conflicts rose from 12.8 to about 19 for each history. Heads that differ only by the order of merges now conflict even if nobody has written the key since.

The check alone took the merge of 600 labs from 3.4 to 5.5 s in memory. Searching the coincidental bases of all steps concurrently paid that back. On the aged pair it still took 3.8 to 4.3 s,
since the common commits were counted for each reference, and 1,700 were compared one by one. All figures are from 4 cores of a machine with a load of 30 to 55, old and new alternating.

| case | before | after |
|---|---|---|
| `BenchmarkDailyMerge`, 600 labs, 100 keys, day 5; two runs | 3.3, 3.5 s | 3.1, 2.8 s |
| `merge --dry-run 'origin/lab/*'` in a full clone of `bkv-bench age --pushes 100000`; three runs, one hash | 3.5, 3.0, 3.4 s; 3.1 s of CPU | 3.2, 3.0, 3.5 s; 3.8 s of CPU |
| `bkv-bench daily` on that pair, one run each: a lazy analyst's merge of 51 heads, day 1 | 5.8 s, 6.8 MB | **8.5 s, 12.0 MB** |
| the same on day 2 | 6.8 s, 6.8 MB | **12.7 s, 28.0 MB** |
| two lazy labs' pulls with one base | 188, 166 KB | 188, 163 KB |
| their next pulls, with two bases | 98, 97 KB; 2.1 s | **2,265, 710 KB;** 3.3, 2.4 s |

**A lazy merge with several bases is slower.** It reads the trees of the common commits, or a day of the fleet's commits to find their forks. That benchmark's labs lack the nodes of their own
commits of the previous day, which a real lab has made itself; with those, the two pulls took 370 and 258 KB in a variant that also prefetched the runs. That prefetch gained nothing, and is not kept.

Only the fourth option would be free, at the price of a known wrong result (`TestValueThatOnlyTheInsideOfRunsHasConflicts`). The likely remedy is a list of forks in the ancestry index,
which would replace both the comparisons of single commits and the listing. [It has since done so.](lazy-merge-reads.md)
