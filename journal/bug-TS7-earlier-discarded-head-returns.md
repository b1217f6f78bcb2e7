# TS7: a lab's `sync` moves `main` to a discarded head with a lost value (open)

**Found by** the second tester of the repair fixes. It is a case that the fix of TR7 misses. A `sync` of 0.3 pushes back no other branch, so this
is a regression of the fix of O18. No further data is lost.

**Steps.**

1. Save two commits on `main`, I and then J, that each replace the key `gain`. Between them, make a lazy clone, and sync a branch of it that overwrites `gain`.
2. Corrupt the values of I and J on both servers, and run `repair --accept-loss` in a new lazy clone. `main` moves to before I, and `get gain` works.
3. Sync the lab's branch again.

**How it showed.** The sync exits 0, and says that it has pushed I back. `get gain` on `main` then exits 8, in 3 of 3 runs. Another `--accept-loss` leaves that
so. If the operator's `origin/main` is I, the first `--accept-loss` pushes it back itself.

**Cause.** The lab's branch keeps I on the servers, so pushing it back needs no object. `chooseHeads` keeps a branch at such a commit only if that is its current
head, and `RestoreLostHeads` does not ask the length record whether a head was discarded.

**Fix.** None was attempted, for lack of time. A fetch could keep a discarded head under `kept/`. Meanwhile, commit the lost keys again on `main`.

**Test.** `TestKnownIssueSyncPushesBackAnEarlierDiscardedHead` is the expected failure.
