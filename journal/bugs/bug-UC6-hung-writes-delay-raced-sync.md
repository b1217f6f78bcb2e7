# UC6: while the writes of one server hang, a sync that loses a race takes several retry timeouts

**Found by** the third tester of the core.

**Cause.** The timeout of the offer was only a warning, so the leader's push and the confirming push each waited for that server again. The probe
for its return was a read, which it answered.

**Fix.** If the offer times out on one server only, the rest of that round skips it. A server that had answered must pass the probe with a write.

**Test.** `TestRacedSyncWaitsOnceForAServerWhoseWritesHang` fails without the fix.

**Limit.** A sync that needs another fetch tries that server again.
