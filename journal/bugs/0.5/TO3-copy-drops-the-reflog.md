# TO3: a copy of a remote drops the reflog of a branch that a repair has moved

**Found by** an independent tester.

**How it showed.** After an accepted loss, `remote copy` exited 0, and the new pair had 1 of 20 reflog entries and refused all dates of that branch. Its second server also lacked the slices of earlier moves (TO6).

**Cause.** A target in service must not move backwards, so one move of a repair made the catch-up replace the whole backlog by its last move.

**Fix.** `findDroppedMoves` omits only the moves whose commit a later one has dropped, and those go to a gap file. A copy reads the rest of a long record once more before its first window, since it could not take a dropped head back.

**Tests.** `TestTargetInServiceGetsEveryMoveThatNoRepairHasDropped`.
