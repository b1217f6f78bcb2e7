# TF2: an import on another branch lets a plain import undo a change

**Found by** the tester of the file fixes.

**How it showed.** A colleague's correction was undone.

**Cause.** The first fix of LB3 assumed that the file descended from the merge base.

**Fix.** The base is the file's own earlier version; see LB3.

**Test.** `TestImportOnAnotherBranchUndoesNoChangeThatFileHasNotSeen` fails on the first fix. The script passes.

**Cost.** One small value for each commit of an import.
