# CL7: offline changes under a fetched prefix fail

**Found by** the tester of clients.

**How it showed.** After `fetch --prefix`, an offline import could not merge a table, and `rm --prefix` of 3,000-byte keys exited 6.

**Cause.** The rules key was not downloaded. A node that ends at the size limit moves with the boundary before it, and only one successor
was read.

**Fix.** `fetch --prefix` adds the rules key. `ReadNeighbors` reads on, on each level, to the first node that a key's rank ends.

**Test.** `TestFetchedPrefixOfLongKeysCanBeDeletedOfflineAndHasItsRules` fails without the fix. `repro_offline_prefix.py` passes.
