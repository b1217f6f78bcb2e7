# UO4: the monitoring check passes if bkv prints nothing

**Found by** the second tester of the operator's tools.

**How it showed.** With cron's `PATH`, bkv was not found, and the check exited 0 although a commit was overdue.

**Cause.** `jq -e` of release 1.6 exits 0 on empty input.

**Fix.** The check reads its input with `input`, which fails if there is none.

**Test.** `TestMonitoringCheckFailsWithoutOutput` runs the page's command, and fails with the earlier one. The script passes.
