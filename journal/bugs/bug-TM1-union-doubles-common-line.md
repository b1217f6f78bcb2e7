# TM1: `union` writes a line twice that both sides added

**Found by** the tester of the merge fixes.

**How it showed.** One side sorted a list, and both added the same line. The result had it twice, where 0.3 was right.

**Cause.** The fix of MG1 took a line that both sides added for a field of each side's own record.

**Fix.** Such a line is a field only if the base's records have fields of its shape. Otherwise a plain line keeps the merge by line, and one
with a label conflicts.

**Test.** `TestLineThatBothSidesAddedToAReorderedListIsWrittenOnce` fails without the fix. The tester's script passes.
