# GP12: a late write of the scrub cursor reports an accepted loss again (open)

**Found by** the fixer of repairs, from a tester's lead.

**How it showed.** The cursor from before `--accept-loss` was put back, as a delayed request of a killed repair would do. `remote status` then counted a
missing commit, also after a step of maintenance. Pushes were saved, and `repair --quick` ended the report.

**Cause.** Servers cannot replace a file conditionally, and the status trusts the cursor.

**Not fixed.** No fix was built. The status could ignore a cursor without `packs/unrepaired-loss`, but a full disk can keep a scrub from creating that
marker, so a real loss would go unreported.

**Test.** `TestKnownIssueLateScrubCursorReportsAnAcceptedLossAgain` is expected to fail.
