# TO4: after an admission under a slow clock, `remote gc` deletes the last copy of a saved push

**Found by** an independent tester.

**How it showed.** Both servers were restored, and admitted on a machine whose clock was a day behind. `remote gc` freed the pack of a lost push.

**Cause.** The retention compared file times with the time of the loss.

**Fix.** Before a loss without an intact peer is recorded, every pack is listed, and those whose file times follow its time go to `retained-packs`. With right clocks that file is never written. Raising the time of the loss instead was rejected: one file from the future would retain every later upload, and refuse dates.

**Test.** `TestCollectionKeepsThePacksWhoseFileTimesFollowTheTimeOfALoss`.
