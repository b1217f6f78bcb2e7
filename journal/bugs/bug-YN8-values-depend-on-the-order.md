# YN8: a written resolution is refused after commits to unrelated keys (open)

**Found by** the tester of the corrections of the last merge fixes.

**How it showed.** The labs had forked at different values. 62 of 711 attempts in random histories exited 4. Release 0.3 refuses some too.

**Cause.** By reading, whether a superseded value is in contention depends on the order of the steps, which is by hash.

**Fix.** None was tried. The key stays a conflict, and no value is wrong.

**Test.** `TestKnownIssueUnrelatedCommitsOutdateAResolution` is the expected failure.
