# CN7 and SL7: a backlog above `max-push-size` is never saved

**Found by** the independent check of 9dcd9345.

**How it showed.** After an outage, small commits added up to more than the limit. Every sync exited 2 until a person ran `push --allow-large`.

**Cause.** The limit applied to all unsent commits, and a sync pushed only its head.

**Fix.** A sync applies the limit to each commit. While the total exceeds it, the push names the last ancestor that fits and is a fast-forward, and `syncRun.pushBacklog` pushes that first. So a collection expires at most one such push, and the commits before an oversized one are saved. If the branch has diverged, no ancestor of the merge is a fast-forward, and the backlog goes in one push. Uploading the ancestors without a move would save nothing sooner.

An import in batches may be pushed batch by batch, so adding up the unsent batches would not stop it. Its first commit states the size of the whole scan in the trailer `Scan-Size`, and counts as that.

**Cost.** None below the limit. Each further push of a backlog takes one more round trip, and a walk of the commits that fit.

**Tests.** `TestSyncSavesABacklogAboveTheSizeLimit`, `TestSyncSavesOnlyTheCommitsBeforeAnOversizedCommitOrScan`.
