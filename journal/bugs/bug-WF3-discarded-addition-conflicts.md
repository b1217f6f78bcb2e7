# WF3: a new file conflicts after an export and a `reset`

**Found by** the fixer of files, from a lead of a tester.

**How it showed.** A new file was imported, and the staged state exported to another directory. After `reset`, importing the file again exited 9.

**Cause.** Another directory had the key, so the file counted as a copy that may predate a deletion.

**Fix.** A discarded addition leaves a mark in `Origins`. Such a file is the source of its key, so only a commit that has had the key makes it a conflict.

**Test.** `TestDiscardedAdditionThatWasExportedIsStagedAgain` fails without the fix.

**Cost.** One search of the history in that case.
