# Seed 9800107000052: a date gives a head 40 s before any server had it

**Found by** the simulation, at be943415. It needs no wrong clock.

**How it showed.** A push was killed at second 1, and its entry landed on the first server at second 42. The next push reached only the second server, at second 3, and was later copied behind that entry.
`main@{second 2}` gave the head of the killed push.

**Cause.** A move without a latest time took that of the next move in its record. A copy keeps the time that it has on the other server, where it had not followed that move.

**Fix.** Only a move that names the earlier head as its *previous* bounds its time. The date is now refused.

**Cost.** None.

**Tests.** `TestCopiedMoveDoesNotBoundTheTimeOfAMoveThatItNeverFollowed`.
