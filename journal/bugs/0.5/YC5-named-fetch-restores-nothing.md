# YC5: a fetch or pull of a name or a pattern restored no other ref

- **Found by** an independent tester, first under load. Release 0.5 has it too.
- **How it showed.** After a restore of both servers, an analyst's daily `pull origin 'lab/*'` and `push` exited 0 without a warning. The analyst's saved tag and branch stayed lost, and another clone saved that tag at another commit.
- **Cause.** A fetch pushed back all lost heads only once it had met one among its own refs. Only `sync` and `repair` compared the others after a new epoch.
- **Fix.** `fetch` and `pull` run that comparison too, after their own work, unless they have selected every ref. They leave the incomplete heads of a lazy clone to `sync`, since each attempt searches the remote.
- **Cost.** After each new epoch, the first such command reads the record of each ref that the clone has seen, as a `sync` does. Later ones send no further request.
- **A regression (YR2).** The first version failed for another lab's incomplete head after the merge, and so hid both the merge and a conflict. That is now a warning, and so is a corrupt branch (YR8).
  It also tried each pending head again in every command: 4,500 requests for a read-only clone with 200 lost heads (YR5). A named fetch now tries once for each epoch.
- **Tests.** `TestPullOfOneBranchSucceedsBesideAnIncompleteHead`, `TestFetchOfOneBranchTriesAnotherLostHeadOnce`, `TestFetchOrPullOfOneBranchRestoresTheOtherRefs`.
