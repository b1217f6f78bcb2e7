# XT6: branches that were left delay the watcher during an outage

**Found by** the second tester of the fixes of clients.

**How it showed.** With one silent server, each `switch` added a wait to every later commit. It was a regression of the fix of XL10.

**Cause.** Each such branch was pushed again after every sync.

**Fix.** A partial sync retries only one branch whose push was partial.

**Test.** `TestWatcherRetriesOneLeftBranchForEachPartialSync` fails without the fix.

**Cost.** None.
