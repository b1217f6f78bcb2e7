# MR4: one of two different moves of a line is dropped (open)

**Found by** a model of the merges of lists.

**How it shows.** Under `union`, both sides move one line of a list to different positions. The result has the order of one side, without a conflict. No line is lost.

**Cause.** `writeReorderedList` orders lines like the rows of a table, where left wins. But rules.md calls only the order of rows, columns and fields formatting.
A move of a line is an edit, as in [MR3](bug-MR3-revert-undoes-an-equal-move.md), and every edit must end up in the result or in a conflict.

**Why it is open.** rules.md also promises that logs merge whose older records are in different orders, and a log of single lines can give the same three texts.
Only the history tells a move from an order that merges made, and a rule does not see it.

**Tried.** A conflict wherever the three orders all differ. It reports this case, and the existing tests of `union` and of logs pass. It was not kept, because it breaks
that promise, and its rate of conflicts in logs was not measured.

**Test.** `TestDifferentMovesOfOneLineConflict` is the expected failure.
