# XO7: a lazy clone never tries a lost branch again

**Found by** an independent tester, after a restore of both servers.

**How it showed.** A lazy analyst synced before the lab had pushed its values back. That sync exited 8, and kept `approved` under `kept/`. Later syncs restored `main` and exited 0, while the instruments kept the backup's calibration.

**Cause.** Only tags were moved back from the incomplete heads to the pending ones, as the current branch is pushed anyway.

**Fix.** Every incomplete head is.

**Cost.** Until its objects are back, or `repair --accept-loss` runs in that clone, each sync makes one failed push of such a head, and warns of it.

**Test.** `TestLazyCloneSyncsALostBranchOnceItsValuesAreBack`. The tester's script passes.
