# DV2, DV3, HI3, HI4, N5, N6: a new epoch ends the report of a lost push

**Found by** the independent check of 9dcd9345.

**How it showed.** `repair` exited 0 although every server had lost a saved push, and `verify` and `remote status` then said nothing. `maintain` warned also of a push that it had just restored.

**Cause.** A witness ends with its epoch, and has no head by which a restore could be recognized.

**Fix.** [Marks](../../marks.md). Three tests expected exit 0 from such a repair, and now expect `ErrCorrupt`.

**Test.** `TestLaterPushWithTheSameSequenceHidesNoLostPush`, `TestAcceptedLossEndsTheReportOfALostPush`, `TestMonitoringOfManyRefsReportsALostPushAtOnce`, `TestFetchWarnsOfALostPushUntilItIsRestored`, `TestLostTagKeepsItsNameUntilItsLossIsAccepted`, `TestLostPushWithoutAMarkCausesAWarning`.
