# KB26: syncs wait a minute behind a slow holder of the catch-up lease

**Found by** the author of that lease, and reproduced by the tester of sizes and limits.

**How it showed.** After an outage, a lab at 50 KB/s held the lease. A sync on a fast link waited 60 s, and exited 5.

**Cause.** A holder renews its claim for 10 minutes, whatever its rate.

**Tried and undone.** After 20 s, a holder stopped renewing if it had transferred less than 256 KiB a second. That fixed this case, and caused
the worse [TQ3](bug-TQ3-slow-holder-releases-all-syncs.md): a holder cannot tell its own slow link from a slow server. A fix must compare
the rates of two clients, and needs a fix of [TQ2](bug-TQ2-catch-up-lease-bypassed.md) first.

**Fix.** The holder's claim states an upper bound of its rate. Every 15 s a waiting sync takes a second lease, and uploads a growing probe to the lagging
server. If it reaches four times that rate, it keeps that lease and copies too. On a shared slow link the probe fails, so the backlog is copied once.

**Tests.** `TestFastSyncReplacesASlowHolderOfTheCatchUpLease` was the expected failure. `TestWaitingSyncsDoNotTakeOverOnALinkThatTheyShareWithTheHolder`
and the script of TQ3 guard the other side.

**Cost.** A waiting sync fetches every 15 s, and a failed probe usually sends 128 KiB. After a takeover the server stores two copies. A holder of 0.3 states no rate.
