# RM3: a backup revives the report of an accepted loss (open)

**Found by** an independent tester of the marks.

**How it showed.** One server was restored from a backup that was taken between the loss of an entry and its acceptance. `repair --admit` exited 8, and named that commit.

**Cause.** The marks of the members are united, and a release applies only to the files of its own server.

**Why it is open.** A mark that only a stale member has is also the only evidence of a push that the member in service has lost unnoticed. A second `--accept-loss` ends the report.

**Test.** `TestKnownIssueBackupRevivesTheMarkOfAnAcceptedLoss`
