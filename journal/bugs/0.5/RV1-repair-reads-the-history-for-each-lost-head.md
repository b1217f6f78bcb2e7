# RV1: a full repair read the history once for each branch

**Found by** a second reader, in writing the test of [XO4's bound on a step](XO4-lazy-clones-wait-for-each-other.md).

**How it showed.** Both servers were restored, and a lazy clone that had only fetched the lost heads ran `repair --admit`. Above 20,000 small commits, in local directories:

| lost heads | program | `index_bytes` | requests |
|---|---|---|---|
| 1 | 0ae622d0 | 7.7 MB | 445 |
| 30 | 0ae622d0 | 119.6 MB | 2,269 |
| 30 | release 0.5 | 119.6 MB | 2,446 |
| 1 | fixed | 3.9 MB | 450 |
| 30 | fixed | 4.2 MB | 2,149 |

**Cause.** The lost heads were a wrong guess. A full repair checks that the slices of each ref hold its head (`catchup.HasHead`). That walk ended one generation too low, so it also read the commits
of the parent's slice. Each branch began at one large push, and so read all of that.

**Fix.** The walk ends at the generation of the head.

**Test.** `TestFullRepairReadsTheHistoryOnceForAllBranches`.
