# RO1: an offsite copy during a rebuild made the new pair refuse dates for good

- **Found by** an independent tester of the fix of TO5, which had caused it.
- **How it showed.** The hourly `remote copy` ran while a rebuild at the old URLs was unfinished. The copy's time became 1970, the rebuild recorded a loss from then on, and `approved@{DATE}` exited 2 for every date since that branch's last move.
- **Cause.** An unfinished copy has the time 0 for each repository of its lineage, and `MarkAsCopy` passed that on as the result of a complete run.
- **Fix.** A time of 0 keeps the earlier one, whether the run or its source is incomplete.
- **Test.** `TestCopyFromAnUnfinishedRebuildKeepsTheDatesOfTheOffsiteCopy`.
