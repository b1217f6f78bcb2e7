# C2: a slow lab's sync never ends

**Found by** the tester of the core protocol.

**How it showed.** A lab on a slow link, with `--rules` or one server, still ran its sync after 108 syncs of a fast lab on the same branch.

**Cause.** The fast lab could not merge that offer, and yielded once, for a time computed from its own latency. The leader's loop had no
bound.

**Fix.** A starving leader states in its renewal how long others should yield, and doubles that after each lost race, up to 30 s. Others
poll until the ref moves. A leader exits 6 after 16 losses and 5 minutes.

**Test.** `TestSyncOnASlowLinkEndsWhileAFastLabKeepsSyncing` fails on 0.3. `repro_sync_starves.py` passes, also with `rules`.

**Cost.** A killed leader can delay two pushes of its branch by up to 30 s each. Clients of 0.3 yield only briefly, so the slow lab can
still exit 6 beside them.
