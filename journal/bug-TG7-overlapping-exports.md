# TG7: overlapping exports

**Found by** the second tester of the file fixes.

**How it showed.** Neither of two overlapping exports recorded a written file, and an import undid a revert.

**Cause.** One removed their common pending entry, and the other then dropped its version, because the file had been edited.

**Fix.** A contested file that has neither version becomes unknown.

**Test.** `TestFileEditedBetweenOverlappingExportsUndoesNoRevert` fails without the fix. The script passes.

**Cost.** If the writing export is also killed after the other has ended, the old version stays recorded. That case is not fixed.
`TestKnownIssueOverlappingExportIsKilled` is an expected failure for it. There was no time to try a fix.
