# TL12: a lazy clone that has never committed reports an unsaved commit

**Found by** the tester of lazy clones.

**How it showed.** After a fetch that deferred 4,000 commits, the monitoring check failed.

**Cause.** No local commit connected the branch with the new head.

**Fix.** The fetch already knows that the new head descends from the previous one, and now stores that (`DeferredAncestors`).

**Test.** `TestLazyCloneIsSavedBehindDeferredHistory` fails on 0.3. The tester's script passes.
