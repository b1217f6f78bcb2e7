# ST7: above 1,000 missing commits, no loss is reported

**Found by** the tester of limits.

**How it showed.** Once the 1,000 listed commits were restored, `repair --quick` and `remote status` exited 0 with another one still
missing.

**Cause.** `HasMoreMissing` counted neither as a problem nor in the status.

**Fix.** It counts in both. A repair then restores or lists every further commit that a ref needs.

**Test.** `TestQuickRepairReportsAMissingCommitThatTheScrubCouldNotList` fails on 0.3. The script passes.
