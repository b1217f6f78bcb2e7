# LG7: a short step holds a push for minutes

**Found by** the independent check of 9dcd9345.

**How it showed.** With `BKV_NO_DETACH=1` and a stale server, one small push was still running its 3-second step after 130 s. Steps that yielded fenced every record six times, and never returned the server.

**Cause.** `prepareStale` had no time limit, and it, the comparison of the listings and `hashNewest` stored their position only at their end or at the time limit.

**Fix.** Each works in batches, and stores its position after each. The push now takes 4.8 s.

**Tests.** `TestShortStepPreparesOneBatchOfRefs`, `TestStepsThatAllYieldReturnAServerToService`.
