# O18: `sync` does not put back other branches or tags

**Found by** the tester of the operator's tools.

**How it showed.** After both servers were restored and repaired, `sync` exited 0 and restored only its own branch.

**Cause.** It fetched only that branch, so it never saw that another head was missing.

**Fix.** After its push, a sync compares every known head with the refs if a server has a new epoch, a known entry is gone, or a head is
pending. It fetches only the lost ones, which pushes them back. `ServerState.CheckedEpoch` limits that to once in each epoch.

**Test.** `TestSyncPushesBackEveryLostHead` fails on 0.3. The simulation's recovery got no additional fetch.

**Cost.** The first sync in an epoch reads the commits, but no values, since the last fetch of each other remote branch.

**Rejected.** Fetching every known branch after each repair would download all their values on every machine.
