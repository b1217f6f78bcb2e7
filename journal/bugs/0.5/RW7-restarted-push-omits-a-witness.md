# RW7: a restarted push omits the witness of a server that refuses writes

**Found by** an independent tester, with a read-only OpenSSH server. It also shows at 5d267e08.

**How it showed.** One server refused writes, and the other had been rolled back behind a saved push. After another clone's `remote config`, a lab's `push` or `sync` exited 5 on the rolled-back server, without reporting the loss. Without that change of the snapshot, it reported the loss.

**Cause.** The refusal of the early upload marks that member as failed. `RefreshForPush` then returns `ErrChanged` for the newer snapshot, and the next attempt omits the failed member, so its witness is never checked. The fix of [RW1](RW1-refusing-server-hides-its-witness.md) covers only the attempt that gets the refusal.

**Fix.** One predicate, `Member.isReadable`, now selects the members whose snapshot and witness an attempt reads, whose read it waits for, and whose earlier epoch it checks. A refused write does not end it, and any other failure does.
Before, those four used the list of the members that have not failed, and RW1 had exempted only the cancellation. The same rule closes a race in the first attempt, whose early upload can be refused before the refresh lists its members.

**Rejected.** Keeping the first attempt's witness: the restart can cancel that read, and it is selected by the epochs of the old snapshot.

**Cost.** A restarted attempt reads the end of `state` and of the witness file on the refusing server. If that has also stopped answering, the attempt waits for it once, as for any silent server.

**Tests.** `TestWitnessOfAServerThatRefusesWritesRevealsARollbackOfTheOther`, now also with a restart, and `TestRestartedPushIsPartialIfARefusingServerStopsAnswering`.
