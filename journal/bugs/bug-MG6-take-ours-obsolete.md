# MG6: `take: ours` wrote an obsolete cell

Found by the tester of merges. main was an ancestor of one lab, and another lab had not pulled. Taking main's cell wrote the older
lab's base.

**Cause.** If no merged version had the side's cell, the base stood in for it.

**Fix.** `take` writes the named commit's own cell, or exits 2 if it cannot.

**Test.** `TestTakeOursWritesTheCellOfAnAncestor` and `TestResolutionsAreExactFromEveryHead`. Each fails on 0.3. The script that
first showed the bug passes.

**Cost.** Included in the table of [MG4](bug-MG4-prefer-depends-on-direction.md).
