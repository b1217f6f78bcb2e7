# TV7: a slow clock makes a pulled commit lose its owner (open)

**Found by** the third tester of the merge fixes.

**How it showed.** A lab whose clock was 60 s behind pulled a commit and pushed. A valid `--exclude` and `revert A..B` then exited 2.
Release 0.3 accepts them.

**Cause.** The partial fix of TN5 takes a later move with an earlier time for a push that reached this server late.

**Fix.** None. Without the comparison, such a late push gives a wrong merge, which is worse than this refusal. The entry of a copied push
would have to say that it is one.

**Test.** `TestExclusionKnowsTheOwnerAlthoughAClockIsBehind` is the expected failure.
