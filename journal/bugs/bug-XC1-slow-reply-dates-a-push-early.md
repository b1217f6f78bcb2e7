# XC1: a slow fsync dates the push of a lab with a wrong clock too early

**Found by** the fifth tester of the core.

**How it showed.** A lab's clock was off by an hour, and the fsync of its pack took 14 s. `main@{DATE}` gave the new head for every date in that time.

**Cause.** The server's clock was taken from a file's modification time, as if the file had been written at the time of the reply.

**Fix.** An observation that took more than 2 s, and disagrees with the lab's clock, has that duration as its uncertainty. It replaces no better one. If it is the
only one, the entry counts as [delayed](bug-H1-delayed-push-dated-early.md), and its marker states the latest possible time. A date between the two exits 2.

**Test.** The four cases of `TestSlowReplyDoesNotDateThePushOfAWrongClockTooEarly` fail without the fix. The script passes.

**Cost.** Such a push appends a delay marker.
