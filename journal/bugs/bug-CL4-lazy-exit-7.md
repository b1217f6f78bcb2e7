# CL4: a failed lazy lookup exits 7

**Found by** the tester of clients.

**How it showed.** With the servers' directories absent, `get --at FULL_HASH` of a deferred commit said that it does not exist.

**Cause.** A missing object counted as absence, whatever the state of the servers.

**Fix.** A commit is absent only if the whole history of the clone's refs has been downloaded, and lacks it.

**Test.** `TestDeferredCommitIsNotAbsentWhileTheServersDirectoryIs` fails without the fix. `repro_lazy_exit_7.py` passes.

**Cost.** A mistyped full hash downloads the deferred history, once.
