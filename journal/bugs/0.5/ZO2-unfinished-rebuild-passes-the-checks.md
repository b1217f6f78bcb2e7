# ZO2: the checks and a copy succeeded on an unfinished rebuild

- **Found by** an independent tester of the operator's tools.
- **How it showed.** After a killed rebuild, `verify`, `remote status` and `repair` exited 0 without a warning. A copy to a new remote exited 0 without a ref, and a rebuild from that needed no `--allow-partial`.
- **Cause.** Only pushes and the reads of heads checked the setting.
- **Fix.** `verify` and `remote status` exit 6, and `repair` warns. So that the routine copy continues, a plain copy exits 6 only if its destination has had no complete run.
- **Cost.** None.
- **Test.** `TestUnfinishedRebuildPassesNoCheckAndGivesNoNewCopy`.
