# XM5: after a repaired loss, `--exclude` refuses a saved commit of an unfetched branch

**Found by** the tester of the sixth merge fixes.

**How it showed.** An analyst had once pushed to `lab/17`, and later to `main`, which lab 18 pulled. Another's `pull origin 'lab/*' --exclude lab/17` exited 2.
And with a truly lost push, the advice after a conflict named an exclusion that exited 2.

**Cause.** The check of [TN5](bug-TN5-exclude-after-replacement.md) used the stale `origin/main`. The advice did not run it.

**Fix.** The reflog decides which branches contain a remaining commit. The check is part of `findIndirectMerges`, which the advice uses.

**Test.** `TestExclusionAfterALossAcceptsACommitOfAnUnfetchedBranch` and `TestAdviceExcludesTheLabThatHasALostPush` fail without the fix.

**Cost.** A second read of the reflog before such a refusal. After a loss or during an outage, the advice reads the reflog too, and offline waits for the retry timeout.
