# LG4: a rebuild of the indexes suspends the scrub

**Found by** the independent check of 9dcd9345.

**How it showed.** After a disk replacement, a missing pack was still missing after 75 s, against 3 s.

**Cause.** `runStep` skipped the scrub while the indexer had work left.

**Fix.** The scrub runs with its own time limit in every step that updates the indexes.

**Tests.** `TestScrubRunsWhileTheIndexerHasWork`.
