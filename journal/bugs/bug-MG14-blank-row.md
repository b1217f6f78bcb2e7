# MG14: A blank row was dropped or doubled

Found by the tester of merges. Both sides deleted or inserted a row after a blank row.

**Cause.** A blank row belongs to the row after it, which may be deleted or differ between the sides.

**Fix.** The number of blank rows must follow from those of the three versions, or the table conflicts. That includes a blank row
that one side added. `TestReleasedMergesKeepTheirBytes` pinned 28 such tables among 1,000; it now expects exactly 28 conflicts,
and has a new digest for tables. The old digest held while a base without blank rows was exempt from the check.

**Test.** `TestBlankRowIsNeitherDroppedNorDoubled`. Each fails on 0.3. The script that first showed the bug passes.

**Cost.** These merges conflict, so that no two releases give them different hashes.
