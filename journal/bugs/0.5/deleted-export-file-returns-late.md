# A deleted file of an export returns late (open)

**Found in** a late test of the watcher: such files took over 12 s to return, while the job was healthy.

**Cause.** While its branch does not move, the job compares its files again only after `recheckFactor`, 100, times the duration of the last comparison. That limits it to 1% of the time, but has no upper limit, so one slow run postpones the next.
That run was not traced, so this cause is inferred from the code.

**Not tried.** An upper limit would cost a large export more than that share. The manual now states the delay.

**Test.** `TestKnownIssueSlowExportPostponesTheReturnOfADeletedFile`.
