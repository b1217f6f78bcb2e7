# YN8: a written resolution is refused after commits to unrelated keys

**Found by** the tester of the corrections of the last merge fixes.

**How it showed.** The labs had forked at different values. 62 of 711 attempts in random histories exited 4. Release 0.3 refuses some too.

**Cause.** By reading, whether a superseded value is in contention depends on the order of the steps, which is by hash.

**Fix.** None was tried. The key stays a conflict, and no value is wrong.

**Test.** `TestKnownIssueUnrelatedCommitsOutdateAResolution` is the expected failure.

**Outcome.** Fixed. The ID omits a value that a later step has as its base, since in another order that value is never in contention. In random histories 200 of 976 resolutions
were refused before, and none after (`TestConflictIDChangesOnlyWithTheKey`), which also checks that each head's new value outdates the ID. An ID of all heads' distinct values was rejected:
a resolution must also apply from another current branch, where the base's value is absent.
