# CL9: the watcher keeps running with a malformed token

**Found by** the tester of clients.

**How it showed.** With a malformed `BKV_TOKEN` or `BKV_TOKEN_SERVERS`, every sync failed and the watcher never exited.

**Cause.** Only a transfer checked them.

**Fix.** The watcher checks both against each HTTP URL before it starts, and exits 2.

**Test.** `watch_environment.txtar` never ends on 0.3. `repro_watcher_bad_environment.py` passes.
