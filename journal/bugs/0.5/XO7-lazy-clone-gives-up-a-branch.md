# XO7: a lazy clone never tries a lost branch again

**Found by** an independent tester, after a restore of both servers.

**How it showed.** A lazy analyst synced before the lab had pushed its values back. That sync exited 8, and kept `approved` under `kept/`. Later syncs restored `main` and exited 0, while the instruments kept the backup's calibration.

**Cause.** Only tags were moved back from the incomplete heads to the pending ones, as the current branch is pushed anyway.

**Fix.** A sync also tries a branch's head again once the clone's own commits show that a fetched branch contains it. One walk decides that for all heads. That push needs no object. The head of a local branch is always tried, since a third tester showed that only this clone may have its last commit.

**The first version was a regression.** It tried every head in every sync, and a second tester measured 16 MB for each idle sync on a remote with 7,700 pushes, and 98,100 requests with 50 lost heads.
Release 0.5 has the causes too, for the first sync and for tags. The clone remembers the slices of its lost heads, which the restore has removed. Each search for an object read all of them again, took them for lost slices of the remote, and therefore read every move.
A search now tries such a slice once, and it causes no scan. With 50 lost heads, the first sync takes 6,031 requests and the next 19. With 100 lost tags, each sync takes 8,500 instead of 80,000.

**Remaining.** A plain `sync` fetches only its own branch, so another head waits for a `fetch`, for its author, or for `repair`.

**Tests.** `TestLazyCloneSyncsALostBranchOnceItsValuesAreBack`, `TestLazyCloneSyncsItsOwnCommitOnAnotherLocalBranch` and `TestLostHeadsOfOtherLabsCostOneSyncALinearSearch`. Both testers' scripts pass.
