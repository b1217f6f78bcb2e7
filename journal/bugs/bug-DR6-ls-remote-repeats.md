# DR6: `ls-remote` repeats without a limit

**Found by** the review of the design.

**How it showed.** With one corrupt commit, it did not end while other branches moved.

**Cause.** It started again if any ref had changed.

**Fix.** It does so only if a listed entry has vanished, and at most 10 times.

**Test.** `TestListingWithACorruptCommitIgnoresOtherPushes` makes 21 passes on 0.3, and now 1. The script passes.
