# SM1: `sync` does not push back a lost head of another branch

**Found by** the simulation, seed 700004630.

**How it showed.** Both servers were restored. A lab had saved a commit on one branch, and synced another that contained it. `verify` then
reported the lost head and advised a `sync`, which did nothing, every time. No commit was lost, and a `fetch` would have restored the
branch.

**Cause.** The push replaced the clone's known ref of that branch by the server's older one, in the new epoch. `MayLackKnownHead` took any
current known ref as evidence for the tracking ref of the same name.

**Fix.** A known ref is evidence only for its own head. A tracked head that differs from it is compared once in each epoch, and one in
`LostHeads` at each sync.

**Test.** `TestSyncPushesBackALostHeadWhoseKnownRefAPushHasReplaced` fails without the fix, and the seed passes with it.
