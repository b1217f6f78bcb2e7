# ZC1: `fetch --tags` exited 0 with the clone's own tag while a server was out of service

**Found by** an independent tester's recorded history. It is a regression of the fix of HI7; release 0.5 exited 3.

**How it showed.** A clone had an unpublished tag `v1`, and the remote a saved one. With one server being filled, `fetch --tags` exited 0, and `v1` still gave the clone's draft.

**Cause.** The refusal was suppressed whenever a server was not usable, in reliance on exit 5. A stale server that answers is compared, so there is no exit 5. Only a fetch from two usable servers replaced the tag.

**Fix.** A fetch that has compared both servers, of which one is stale, replaces an unpublished tag, and stores the new one as provisional. Restoring exit 3 alone would have left a plain `fetch` at exit 0 with the draft, as in 0.5.
The refusal is decided directly after the fetch, before a server can fail in later work.

**Cost.** The tag that replaces the local one may be unsaved. If the remaining server loses it too, the clone is in the state of any other that has fetched it, and its own commit is under `kept/`.

**Test.** `TestSavedTagReplacesARefusedOneWhileAServerIsOutOfService`.
