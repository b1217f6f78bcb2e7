# PR6: after a power loss, a clone does not push its saved tag back

**Found by** the simulation, with seed 1938 at 86d6ed6, in the review of its [allowances](../allowances.md).

**How it showed.** A clone saved a tag and lost power. The only server was then restored to before the tag. `sync` and `repair` exited 0 without it. `push --tags` restores it.

**Cause.** Only the stored state of each server says that a tag was saved, and that file is written without an fsync.

**Fix.** A transfer syncs that state if its tags have changed. A later write without a sync can still tear the file, so a second file keeps the synced state, and
replaces a torn or missing one. It is only an older state, which every reader already has to accept.

**Test.** `TestSavedTagIsRestoredAfterAPowerLossOfItsClone` fails without the fix in 15 of 16 seeds. `TestSavedTagIsRestoredAfterItsStateFilesAreTorn` covers the second file.

**Cost.** Two synced local files for each server, in a transfer that pushes or fetches a new tag, or sees one in a new epoch.
