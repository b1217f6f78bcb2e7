# XU2: a left branch misses the working server after an outage moves

**Found by** the tester of the last fixes.

**How it showed.** One server returned and the other failed between two syncs. It was a regression of the fix of XT6.

**Cause.** A partial push was not retried while the syncs were partial.

**Fix.** Each partial sync retries one such branch, in turn.

**Test.** `TestWatcherRetriesOneLeftBranchForEachPartialSync` fails without the fix.

**Cost.** One more push for each sync of such an outage.
