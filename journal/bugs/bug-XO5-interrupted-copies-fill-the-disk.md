# XO5: interrupted copies fill a replacement disk

**Found by** the fifth tester of the operator's tools.

**How it showed.** After 7 killed repairs, 12 MiB of data did not fit on a disk of 24 MiB. Every `repair` and `maintain` exited 1.

**Cause.** No rollback ran on a stale server, and each attempt began a new pack.

**Fix.** While the other server is intact, a step first rolls back the expired uploads whose locks are of the stale server's current epoch. Only repairs write in that epoch.

**Test.** `TestInterruptedCopiesDoNotAccumulateOnAStaleServer` fails without the fix, and requires that the packs from before the loss stay. The script passes.

**Cost.** Each such step lists the locks.

**Limit.** `remote status` still reports no sizes for a stale server. An upload whose lock was never created stays, as its epoch is unknown.
