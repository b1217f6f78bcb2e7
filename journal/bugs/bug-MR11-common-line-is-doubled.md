# MR11: `union` doubles a line that two heads add at different positions

**Found by** a tester of merges, as a lead.

**How it showed.** One side added an item at the start of a list, and the other the same item at its end. The result had it twice, but once if a side had also moved a line.

**Cause.** Only insertions that touch were compared.

**Fix.** `checkCommonAdditions` makes that a conflict in a text without repeated lines, unless a record may start between the two copies. There, the line may be a
field of both records, and the same bytes must keep both. Keeping one copy would change the hashes of 0.3.

**Test.** `TestUnionDoublesNoLineThatBothSidesAddedToAList` fails without the fix.

**Cost.** Two labs that log the same line for the first time conflict if other lines of the base separate the two.
