# TQ3: when a slow holder gives up the catch-up lease, every waiting sync copies the backlog

**Found by** the second tester of the protocol. It was a regression of the fix of KB26, and is in no release.

**How it showed.** The second server returned after missing 7 MB, behind a shared link of 200 KB/s. Six labs synced one branch at once. Five
still ran after 200 s, and the server stored 39 MB. With 0.3 all ended after 38 s.

**Cause.** The holder gave up the lease after 20 s below 256 KiB a second. No waiter then saw a lag ([TQ2](bug-TQ2-catch-up-lease-bypassed.md)),
so all of them copied.

**Fix.** The rate check is removed.

**Test.** `TestSimultaneousSyncsCopyTheBacklogOnceToASlowServer` counts 6 copies with the check, and 1 without. The script passes: 39 s and 7.0 MB.

[KB26](bug-KB26-slow-catch-up-holder.md) has another fix, which compares two rates.
