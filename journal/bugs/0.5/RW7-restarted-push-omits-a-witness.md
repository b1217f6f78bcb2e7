# RW7: a restarted push omits the witness of a server that refuses writes (open)

**Found by** an independent tester, with a read-only OpenSSH server. It also shows at 5d267e08.

**How it showed.** One server refused writes, and the other had been rolled back behind a saved push. After another clone's `remote config`, a lab's `push` or `sync` exited 5 on the rolled-back server, without reporting the loss. Without that change of the snapshot, it reported the loss.

**Cause.** The refusal of the early upload marks that member as failed. `RefreshForPush` then returns `ErrChanged` for the newer snapshot, and the next attempt omits the failed member, so its witness is never checked. The fix of [RW1](RW1-refusing-server-hides-its-witness.md) covers only the attempt that gets the refusal.

**Fix.** None was tried.

**Test.** `TestKnownIssueRestartedPushOmitsTheWitnessOfAServerThatRefusesWrites`.
