# TN5: `--exclude` mistakes the owner after an outage and a replacement (open)

**Found by** the second tester of the merge fixes.

**How it showed.** Lab 17 pushes while the first server is down, lab 18 pulls that and pushes, and the second server later loses its disk.
`--exclude` of lab 17 merges its commit.

**Cause.** Only the lost record showed that lab 17 was first.

**Fix.** Only where a later move has an earlier time. Otherwise the remaining record equals that of a history in which lab 18 made the
commit and lab 17 pulled it. Refusing for every commit from before a replacement would be right, and has not been built.

**Test.** `TestExclusionKnowsTheOwnerAfterAnOutageAndAReplacement` is an expected failure, and the tester's script still shows it.
