# HC1: a lazy sync exits 2 for a lost commit if another remote is empty

**Found by** the history checker, in one run of `TestHistoryHealsWithoutRepair`.

**How it showed.** After a server lost its disk with an unsaved commit, a lazy clone's sync exited 2, "holds no remote". The clone had a
second remote for that server alone, which it had never read.

**Cause.** The search for unsaved commits returned the error of every remote that might have the commit, also of one that holds nothing.

**Fix.** Such a URL has no commit, so the download reports the loss.

**Test.** `TestEmptySecondRemoteDoesNotTurnALossIntoBadInput` fails without the fix. The history's timing did not recur in 18 runs before
the fix.
