# TC2: a sync starves if its machine's clock is more than 30 s behind

**Found by** the tester of the core protocol.

**How it showed.** A lab on a slow link, with a clock 60 s behind, still ran its sync after 100 syncs of a fast lab.

**Cause.** The fast lab took each offer for expired, so it did not merge it. It did not yield either, because the offer was in its own
queue.

**Fix.** A push yields to every renewal that its sync will not merge, which includes an expired one.

**Test.** The case `clock behind` of `TestSyncOnASlowLinkEndsWhileAFastLabKeepsSyncing` fails without the fix. The tester's script passes.

**Cost.** As for C2: the last renewal of a killed leader can delay two pushes.
