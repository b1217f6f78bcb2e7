# TQ2: a sync that starts during a catch-up uploads the whole backlog too

**Found by** the second tester of the protocol. Release 0.3 has it too. No data is lost.

**Steps.**

1. Clone a pair six times, and commit one key in each clone.
2. While the second server is down, push 6 MB to the same branch from another clone.
3. Start that server behind a shared link of 600 KB/s, and start the six syncs a second apart.

**How it showed.** The server stored 36 MB in 61 s. Syncs that start at the same instant store 6 MB in 11 s. With 8 labs, 16 MB and 200 KB/s, no
sync ended within 300 s, although one copy takes 80 s.

**Cause.** The holder of the catch-up lease commits its merge on the first server before its upload to the second ends. That entry is recent
and lacks `FlagSingleCopy`, so `hasLag` takes the difference for a push in progress, and `fetchAfterCatchUp` never looks at the lease.

**Fix.** A push sets `FlagSingleCopy` on the first server if the second still needs a backlog that no push in progress explains.

**Test.** `TestSyncThatStartsDuringACatchUpWaitsForIt` was the expected failure, and the script passes. It then failed now and then through another fault:
if `buckets/` held only claims of one instant, a claimant took the server's clock for stopped, and deleted the live claim. It now compares the time of `format` too.

**Cost.** In a later outage, a lazy clone may download that push.
