# XS4: after an accepted loss and a replacement, the reflog lists a move twice

**Found by** a tester of the newest fixes. It is a regression of [GP10](bug-GP10-reflog-repeats-a-push.md).

**How it showed.** The creation of a `recovered/` branch appeared once for each server.

**Cause.** A move by `--accept-loss` matched only another one, and its copy has another author.

**Fix.** That rule is removed. Equal moves are matched in order.

**Test.** `TestReflogListsEachMoveOnceAfterAnAcceptedLoss` fails without the fix. The script passes.

**Cost.** None.
