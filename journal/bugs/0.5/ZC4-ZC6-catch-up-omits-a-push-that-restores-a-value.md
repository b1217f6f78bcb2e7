# ZC4, ZC6: a catch-up omitted a push that had restored a value

**Found by** an independent tester's random test of accepted losses. Release 0.5 has it too.

**How it showed.** A `sync` without a new commit sent back a value whose loss had been accepted. `remote copy` then exited 0 without that value (ZC4). A server that was restored from an earlier backup returned to service without it, and the replacement of the other disk lost it again (ZC6).

**Cause.** Such a push makes a move with the same head and a new slice. `Copier.planRef` copied a move with the target's head only if it was a healing move.

**Fix.** If the source's last move is a push that has kept its head, and has a later sequence and another slice, the target is behind. It gets every move that it has missed.
Copying only the last one, as for a healing move, was tried first, and lost the value of one of two racing pushes, which do not link to each other.
The lack of such a move is not reported as a loss of the target, since equal heads suffice for a confirmation.

**Cost.** Only those moves and slices. No format changes.

**Tests.** `TestRestoredServerGetsThePushesThatHaveRestoredValues`, `TestCopyGetsThePushesThatHaveRestoredValues`.

**Open, a regression of this fix.** Such a move is copied even if the target has all of its objects. If its slice is corrupt on every server, `remote copy` now exits 8 for that branch. No fix was attempted.
The test is `TestKnownIssueCopyFailsForACorruptSliceWhoseObjectsItAlreadyHas`.
