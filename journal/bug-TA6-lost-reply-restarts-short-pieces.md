# TA6: a push never ends if replies to its short pieces are lost (open)

**Found by** a review of the fix of [TA5](bug-TA5-late-bytes-defeat-continuation.md).

**How it shows.** Connections are short and their last bytes arrive late, so an append is sent in pieces of 16 KiB. If every tenth reply is lost, the push
of a value of 250 KB never ends. Each attempt stays in the pack: on a simulated clock, a test wrote 25 GB before it was killed. With every twentieth, it ends.

**Cause.** A piece that arrives whole without a reply may have had a failed fsync, so `sendWithContinuation` starts the append again. The retry timeout
does not end that, because each attempt transfers bytes.

**Why it is open.** Continuing after that piece could commit bytes that are not durable (I3). A fix needs records that can be split into parts. A bound on the
restarts would at least protect the server's disk, and has not been tried.

**Test.** `TestKnownIssueLostReplyToAShortPieceRestartsTheAppend` is the expected failure. Its link recovers after 200 pieces.
