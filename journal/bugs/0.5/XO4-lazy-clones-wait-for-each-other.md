# XO4: lazy clones that have pulled each other's pushes never push them back

**Found by** an independent tester, with two lazy labs on one branch and nothing evicted.

**How it showed.** After a restore of both servers, every sync exited 8 until a person ran a full `repair` in each lab. After a rebuild at other URLs even that saved nothing, since a head from an earlier URL does not count as lost.

**Cause.** A push sends its head or nothing. Each lab's head needed a value that only the other had.

**Fix.** A lazy clone's sync that fails on a lost object pushes the newest commits whose objects, and whose ancestors' objects, it has (`tracking.PushCompleteAncestors`). They get `recovered/` branches, which listings omit once the branch contains them.

**A second tester's finds in the first version.**
- It moved the branch itself to a first-parent ancestor. Readers then got an analyst's draft, which had been pushed only together with its correction. No branch moves now.
- It followed only a failed push. After anybody's new push, the sync failed earlier, in its merge. It now follows the whole sync.
- A lost head that a lazy clone knows keeps both servers out of service, where no sync runs. A step now restores the same ancestors (`restoreCompleteAncestors`). My first attempt stopped its walk at a commit that the servers have, but the admission's salvage had stored those commits without their values.
  The second downloaded the deferred history for each head, under the lease: a third tester measured 123 s against 0.3 s for 200 heads. The third used only the clone's commits, so a branch that began after the backup, above deferred history, still needed `repair` in each clone.
  A step now downloads that history once for all heads, and only if the clone has the root node of a commit of one. With 100 fetched heads above 20,000 commits, an analyst's `maintain` takes 0.2 s.
- A step skipped a lost commit that reuses a value which only the servers have, such as a revert, since it took "has every added object" for "has made the commit". The root node now decides that, and the upload reads the downloaded value.

**Not built.** A search by trial pushes needs no check of objects, but abandons an upload at each failure, and finds no second parent.

**Cost.** Each failing sync reads the unsent commits, and looks up one object for each commit at the boundary. A history takes one round of syncs for each change of author, so a busy shared branch is restored sooner by `repair` in each clone.

**Test.** `TestStepsRestoreInterleavedCommitsOfANewBranchAboveDeferredHistory`, `TestStepRestoresALostCommitThatReusesAValueOfTheServers`, `TestSyncsOfLazyClonesRestoreTheirInterleavedCommits` and `TestFailedSyncMovesNoBranchToACommitThatWasNeverItsHead`. Both testers' scripts pass.
