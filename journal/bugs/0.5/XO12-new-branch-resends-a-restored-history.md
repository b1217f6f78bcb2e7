# XO12: a new branch resends the history of a head that was pushed back

**Found by** an independent tester. Commit 8ab3b144 has it too.

**How it showed.** After a restore of both servers, the first sync of a lazy lab's new branch transferred 28.7 MiB instead of 1.1 KiB, on a remote of 10 MB. If the remote had ever accepted the loss of a commit, that sync exited 8 until a `fetch`.

**Probable cause.** The clone's seen move of `main` is void after the restore, and a sync reads only its own branch, so the push knows no head that contains the branch's base. This is not confirmed.

**Open.** No fix was tried. The one to try is to compare the clone's other heads before the push of a sync that has met a new epoch, instead of after it.

**Test.** `TestKnownIssueNewBranchResendsTheHistoryOfAHeadThatWasPushedBack`.
