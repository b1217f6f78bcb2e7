# YO4: `repair` cannot find a retained push once a lazy clone has synced

**Found by** the tester of the operator's tools.

**How it showed.** After a restore of every server, a lazy lab synced before its `repair`. That exited 8, and `--accept-loss` discarded a push that was intact in a retained pack.

**Cause.** The only pointer to the push was the slice of the clone's known ref, which the next fetch or push replaces.

**Fix.** If a head cannot be restored, `repair` searches the retained packs of both servers for object tables, and for the extents that match them. It copies
the lost heads and their ancestors from there, with the usual checks of hashes and closures.

**Test.** `TestRepairFindsARetainedPushWhoseSliceTheCloneHasForgotten` fails without the fix. The script passes. In 100 random restores on the real programs, every push returned
unless a bit of its header had been flipped, and `verify` never had a new problem.

**Cost.** Such a repair reads the uncommitted bytes of those packs.

**Limits.** It searches 256 MiB of each index file, and skips 16 MiB of aborted appends before an extent. In format 1 it misses a header of over 4 KiB, or without a dependency or a commit, that directly follows an
aborted append. The clone must have the commits between its head and the retained push.
