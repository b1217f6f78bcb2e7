# An export job replaces an edit that is committed while it runs

**Found by** `TestAdviceForAnEditedExportWorks`, which failed once in the race pass of a loaded CI run.

**How it showed.** A technician staged and committed an edited calibration, as the advice says. The export job then gave the instrument the approved value again, although that branch lacked the commit.

**Cause.** The export had read its record while the edit was only staged, so the edit had no origin. It read the branch's head after the commit, and so took the version for one that a commit keeps. Without an origin, nothing showed that it was an import.

**Fix.** A job keeps each file whose version its record has as staged. The next run knows the origin.

**Test.** `TestExportKeepsAnEditThatIsCommittedWhileItRuns`, which commits from the export's progress callback. With 16 copies of the first test at once, 3 runs failed before the fix, and none of 64 afterwards.
