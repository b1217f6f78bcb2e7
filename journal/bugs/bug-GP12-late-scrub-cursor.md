# GP12: a late write of the scrub cursor reports an accepted loss again

**Found by** the fixer of repairs, from a tester's lead.

**How it showed.** The cursor from before `--accept-loss` was put back, as a delayed request of a killed repair would do. `remote status` then counted a
missing commit, also after a step of maintenance. Pushes were saved, and `repair --quick` ended the report.

**Cause.** Servers cannot replace a file conditionally, and the status trusts the cursor.

**Fix.** A cursor with missing commits states the size of the list of accepted losses. Its pass starts again if that list has grown, and `packs/unrepaired-loss`
is gone. The absence of the marker alone does not suffice, since a full disk can keep a scrub from creating it.

**Test.** `TestLateScrubCursorDoesNotReportAnAcceptedLossAgain` fails without the fix.

**Cost.** While commits are missing, each read or write of the cursor takes one or two more requests.
