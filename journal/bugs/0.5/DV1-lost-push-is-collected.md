# DV1, LG1: a record that one server has lost is never healed

**Found by** the independent check of 9dcd9345.

**How it showed.** One server lost a record unnoticed, and the other disk was replaced. The saved push was gone, `verify` exited 0, and `remote gc` deleted its upload. Above 256 refs, maintenance never compared the record.

**Cause.** Only a witness of the current epoch showed a saved push, and a step compared only the refs that a note named.

**Fix.** [Marks](../../marks.md). A resumable pass reads every marked record, and copies a head that one member lacks. `remote gc` retains every unreached pack while no member has one.

**Test.** `TestLostPushIsReportedUntilItIsRestored`, `TestBoundedStepsContinueTheUpdateOfTheMarksWithinTheirDailyLimits`.
