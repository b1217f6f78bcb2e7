# TV7: a slow clock makes a pulled commit lose its owner

**Found by** the third tester of the merge fixes.

**How it showed.** A lab whose clock was 60 s behind pulled a commit and pushed. A valid `--exclude` and `revert A..B` then exited 2.
Release 0.3 accepts them. Both also refused after ordinary outages.

**Cause.** The partial fix of TN5 took a later move with an earlier time for a push that reached this server late. Any catch-up entry made
the owner unknown, although the other server had the original push.

**Fix.** Two clocks are compared only for a commit whose first entries may be lost. A catch-up does not count if the other server has an earlier
push of that branch. An uncertain commit blocks only the exclusion of its possible owners ([TN5](bug-TN5-exclude-after-replacement.md)).

**Test.** `TestExclusionKnowsTheOwnerAlthoughAClockIsBehind` was an expected failure, and `TestOwnerIsKnownAfterAnOutage` fails without the fix. The
tester's script passes. The first case of `commit_owners.txtar` now names lab 17 instead of an unknown branch.

**What stays refused.** If each server first got the commit from another branch, the records are symmetric, and both may own it. In generated
histories with a server down for most pushes, that left 96 of 327 reverts of a lab's own commit refused.
