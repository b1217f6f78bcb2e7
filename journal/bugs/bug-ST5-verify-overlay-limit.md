# ST5: `verify` and `repair` fail on an intact remote

**Found by** the tester of sizes and limits.

**How it showed.** Two labs committed the same 132 versions of 48 values, one starting a version later. `verify` exited 1 with "the objects
exceed the memory limit of an overlay".

**Cause.** The search through all copies of a delta stores every intermediate version, and `fetch.Overlay` refused objects beyond 192 MiB.
The size of a batch only assumed that they would fit.

**Fix.** An overlay stores what exceeds that limit in a temporary file. That covers each of its users: the checks of deltas, listings, dates
and the leader of a sync. Smaller batches were rejected, because no batch size bounds the versions that one search stores.

**Test.** `TestOverlayStoresObjectsBeyondItsMemoryLimit` replaces a test that expected the refusal.
`TestOverlayWithoutATemporaryFileRefusesAnObjectAndKeepsTheOthers` keeps that test's checks. `repro_verify_overlay_limit.py` passes.

**Cost.** Space in `TMPDIR` while the command runs. A leader no longer halves its batch at 192 MiB.

**Left.** The search still ends after 1,024 levels of bases and 256 MiB of deltas, and then counts a target as undecodable. No case that
reaches those limits is known.
