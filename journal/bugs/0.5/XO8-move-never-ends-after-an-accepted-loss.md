# XO8: a move never ends on a remote that has accepted a loss

**Found by** an independent tester.

**How it showed.** `remote copy --retire-source` retired the old pair, and then exited 1 at every repetition with "the copy has reached its time limit". No lab could save on either pair.

**Cause.** The copy ignores the notice that retires its source, but `Session.Fork` dropped that setting. Only the lookup of a lost object reads a snapshot through a fork. Its error was then overwritten by the one that stops the copy.

**Fix.** A fork keeps that setting. The first cause stays.

**Test.** `TestMoveCompletesAfterAnAcceptedLoss`.
