# C7: a lazy clone waits one retry timeout for each unsaved commit

**Found by** the tester of the core protocol.

**How it showed.** With a first server that closed every connection, a lazy clone of 40 unsaved commits took 41 retry timeouts.

**Cause.** Concurrent downloads queued for one catalog, and each repeated the failed read.

**Fix.** The callers that wait for a computation share its failure, unless its own context was cancelled.

**Test.** `TestWaitingCallersShareOneFailedComputation` fails without the fix. `repro_lazy_clone_waits.py` passes.
