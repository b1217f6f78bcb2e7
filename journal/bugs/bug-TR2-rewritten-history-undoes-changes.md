# TR2: a sync after a rewritten history undoes saved changes

**Found by** the tester of the repair fixes.

**How it showed.** After `--accept-loss` had written the descendants of a lost commit again, an idle full clone's `sync` restored deleted
keys, with exit 0. No release had this.

**Cause.** The merge base of a commit and its copy precedes the lost commit, so the changes in between were applied twice.

**Fix.** No commit is written again; see KB12.

**Test.** `TestAcceptedLossOfAnAncestorsCommitObjectPermitsNewClones` has this sync. The script failed with the rewrite, and passes.
