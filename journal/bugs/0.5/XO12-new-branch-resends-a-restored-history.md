# XO12: a new branch resends the history of a head that was pushed back

**Found by** an independent tester. Commit 8ab3b144 has it too.

**How it showed.** After a restore of both servers, the first sync of a lazy lab's new branch transferred 28.7 MiB instead of 1.1 KiB, on a remote of 10 MB. If the remote had ever accepted the loss of a commit, that sync exited 8 until a `fetch`.

**Cause.** The push linked to the lost slice of `main`, found it absent, and planned again with the current move of `main`. That move serves only if the clone knows an ancestor of its head.
`excludeLinks` took that ancestor from the linked move on the server, which the restore had removed.

**Fix.** It takes the clone's seen move, and else the newest of up to 1,024 earlier moves whose commit the clone has. The second covers a `main` that another clone has moved on without the lost commit. The sync now transfers 2.4 KiB.
Only a push that has met a lost link sends other requests.

**Not built.** The first plan was to compare all of the clone's heads before the push of a sync in a new epoch. That would delay every lab's own commits after each return to service, and miss a plain `push`.

**A third symptom had another cause.** After a rollback in place, a lazy `put` or `get` of a pushed-back commit exited 8 until a `fetch`. It seemed to need an accepted loss, which had only changed the length of the record.
The lookup kept the cached records of the earlier epoch, so each read of one reported a loss, and it renewed its session only for a new store directory. A new epoch now does so too.

**Tests.** `TestNewBranchAtALostHeadSendsNoEarlierHistory`, `TestNewBranchFromAHeadThatWasPushedBackIsSavedAfterAnAcceptedLoss`, `TestLazyReadFindsAPushedBackCommitAfterARollbackInPlace`.
