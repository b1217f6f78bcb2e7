# KB26: syncs wait a minute behind a slow holder of the catch-up lease (open)

**Found by** the author of that lease, and reproduced by the tester of sizes and limits.

**How it showed.** After an outage, a lab at 50 KB/s held the lease. A sync on a fast link waited 60 s, and exited 5.

**Cause.** A holder renews its claim for 10 minutes, whatever its rate.

**Tried and undone.** After 20 s, a holder stopped renewing if it had transferred less than 256 KiB a second. That fixed this case, and caused
the worse [TQ3](bug-TQ3-slow-holder-releases-all-syncs.md): a holder cannot tell its own slow link from a slow server. A fix must compare
the rates of two clients, and needs a fix of [TQ2](bug-TQ2-catch-up-lease-bypassed.md) first.

**Test.** `TestFastSyncReplacesASlowHolderOfTheCatchUpLease` is the expected failure. It was the test of the undone fix, and keeps its workload.
