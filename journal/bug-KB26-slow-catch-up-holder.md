# KB26: syncs wait a minute behind a slow holder of the catch-up lease

**Found by** the author of that lease, and reproduced by the tester of sizes and limits.

**How it showed.** After an outage, a lab at 50 KB/s held the lease. A sync on a fast link waited 60 s.

**Cause.** A holder renewed its claim for 10 minutes, whatever its rate.

**Fix.** After 20 s, a holder stops renewing if it has transferred less than 256 KiB a second. It continues its copy, and one waiting sync takes the
lease. The holder decides, because a waiter cannot tell a slow link from a large backlog.

**Test.** `TestFastSyncReplacesASlowHolderOfTheCatchUpLease`; without the fix its sync is `partial`. `repro_slow_catch_up.py` passes.

**Cost.** If every lab is slow, one more of them starts to copy every 25 s instead of every 10 minutes.
