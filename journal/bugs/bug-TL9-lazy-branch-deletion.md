# TL9: a lazy `branch -d` downloads history one commit at a time

**Found by** the tester of clients.

**How it showed.** With `main` 3,500 commits ahead and 40 ms of latency, it still held the write lock after 40 s.

**Cause.** `DeleteBranch` asked for ancestry without `EnsureHistory`.

**Fix.** It first asks the commits that are here, and otherwise downloads the history in bulk.

**Test.** `TestDeletingABranchDownloadsDeferredHistoryInBulk` fails without the fix, with 39 reads for 60 commits. The tester's script
passes.
