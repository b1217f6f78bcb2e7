# TA4: on a slow link, the retry timeout ends a push before it continues an append

**Found by** the tester of short connections. It is a case that the fix of [KB27](bug-KB27-short-connections.md) misses. No data is lost.

**Steps.** With default settings, push one value of 250 KB to OpenSSH through a proxy of 20 KB/s that cuts each connection after 10 s.

**How it showed.** Exit 6, "no progress for 30s", and a new command starts from nothing. With cuts after 5 s the push exits 0 after 45 s.

**Cause.** `appendVerified` continues an append only from its fifth attempt. `Backoff.Wait` gives up at the fourth failure once the retry timeout
has passed, and the bytes of a cut attempt do not count as progress. By reading, any connection lifetime above a quarter of that timeout has this effect, if it is
too short for an object.

**Fix.** An append is also continued after two interruptions, once its attempts have taken half the retry timeout.

**Test.** `TestPushOnASlowLinkContinuesAnAppendBeforeItTimesOut` was the expected failure. The script passes.

**Cost.** Such an append is read back.
