# TA6: a push fails if replies to its short pieces are lost (open)

**Found by** a review of the fix of [TA5](bug-TA5-late-bytes-defeat-continuation.md).

**How it shows.** Connections are short and their last bytes arrive late, so an append is sent in pieces of 16 KiB. If every tenth reply is lost, the push
of a value of 250 KB never ends. Each attempt stays in the pack: on a simulated clock, a test wrote 25 GB before it was killed. With every twentieth, it ends.

**Cause.** A piece that arrives whole without a reply may have had a failed fsync, so `sendWithContinuation` starts the append again. The retry timeout
does not end that, because each attempt transfers bytes.

**Partial fix.** After 16 attempts that lose the reply to an fsync, the push fails on that server. The last 8 of them use short pieces, because a link can
lose that reply at the same byte of each attempt, which also failed a push. `TestPushUsesShortPiecesIfEachAttemptLosesTheReplyToItsSync` fails without that.

**Cost.** A push that would have succeeded at a later attempt fails, and has to be repeated.

**Rejected.** Short pieces without an fsync, except for the last 16 bytes, were built, and made the test pass. They weaken I3 in two ways.
An earlier `bkv-fileserver` syncs them anyway, so a lost reply and a restart can hide a failed fsync. A new operation, which it refuses, would solve that.
But a late fsync of an earlier attempt can also receive the writeback error of any such piece, where today it can only receive that of an interrupted one
([TA7](bug-TA7-late-fsync-hides-a-writeback-error.md)). A fix needs a new pack for each attempt, or records that can be split into parts.

**Test.** `TestKnownIssueLostReplyToAShortPieceRestartsTheAppend` is the expected failure. It also requires that the push ends within 200 pieces.
