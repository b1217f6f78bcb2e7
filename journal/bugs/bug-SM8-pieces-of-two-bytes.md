# SM8: a continued append sends pieces of two bytes, and the simulation times out

**Found by** the simulation, with the seeds 900450926, 900473815 and 900540380 at d8cada5.

**How it showed.** The workload did not end within its hour. One push was still appending 2 to 7 bytes at a time, with an fsync for each.

**Cause.** The short pieces of [TA5](bug-TA5-late-bytes-defeat-continuation.md) had a 128th of the part size. That is 16 KiB for users, who cannot change it, but the simulation
has tiny parts. One lost reply among the thousands of pieces started the append again, without a bound ([TA6](bug-TA6-lost-reply-restarts-short-pieces.md)).

**Fix.** A short piece has 16 KiB, and the restarts are bounded.

**Test.** The three seeds fail at d8cada5, and pass there with this fix alone. `TestKnownIssueLostReplyToAShortPieceRestartsTheAppend` fails without the bound.

**Cost.** None for users. Most appends of the simulation now fit in one short piece, so only the tests of `remote/upload` have many.
