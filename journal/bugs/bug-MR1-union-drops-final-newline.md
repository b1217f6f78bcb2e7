# MR1: `union` with an emptied side drops the final newline

**Found by** a tester of the merge fixes, as a lead.

**How it showed.** One side emptied a log, and the other appended a line. The result had no final newline, so the next append joined two lines.

**Cause.** An empty text counted as one whose final newline was removed.

**Fix.** An empty side has the base's line endings. Such a merge gets another hash than in 0.3, which got it wrong.

**Test.** `TestUnionWithAnEmptiedSideKeepsTheLineEndings` fails without the fix.
