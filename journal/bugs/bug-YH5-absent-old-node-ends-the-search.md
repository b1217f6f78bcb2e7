# YH5: an absent node of an earlier commit ends the search for repeated edits

**Found by** the tester of the corrections of import.

**How it showed.** A lazy clone staged a reverted value. It was a regression of the fix of YF4.

**Cause.** The failed first search excluded every file.

**Fix.** It excludes none if it fails.

**Test.** `TestUnreadableTreeBeforeTheImportHidesNoRepeatedEdit` fails without the fix.
