# DR3: `status` says saved for an unacknowledged entry

**Found by** the review of the design.

**How it showed.** A push was killed before its reply, a fetch read the entry, and `status` said saved. A power loss then removed it.

**Cause.** `status` accepted any ref that had been seen.

**Fix.** A head counts only if some client has verified its entry as durable, and no unchecked upload of this clone leads to it. Otherwise
the previous such head is used. That also applies to the other remote branches, whose partial pushes used to count as saved.

**Test.** `TestUnacknowledgedEntryIsNotSaved` and `TestMonitoringCheckSeesEveryUnsavedCommit` fail on 0.3, and `TestReportSchedules` reports
the mutation. The script passes.
