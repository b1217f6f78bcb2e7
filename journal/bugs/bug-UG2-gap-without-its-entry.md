# UG2: without its list, a clone merges across a gap with too old a base

**Found by** the tester of the fix of KB12.

**How it showed.** After the corrupt side file had been deleted, as its error advises, a merge exited 0 and brought back a deleted key. So did release 0.3 in that clone.

**Cause.** The commit graph stored a gap like any commit. Only the side file said that its parents were incomplete.

**Fix.** The seed of the graph's checksums includes a digest of the gaps. Without them the graph is invalid, and its rebuild stops at the lost commit.

**Test.** `TestMergeIsRefusedIfAGapMayHideItsBase` deletes the file. The script failed before, and passes.
The test fails if the checksums omit the digest.
