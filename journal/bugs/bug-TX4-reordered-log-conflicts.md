# TX4: appends to a reordered log conflict on an equal new field

**Found by** the fourth tester of the merge fixes.

**How it showed.** 2 of 400 random logs conflicted, as in release 0.3.

**Cause.** After TV8, a field with one unique value in the base could not be told from a list's item.

**Fix.** A line that the two sides have under different headings is a field of two records. The headings are those of the check of sections,
which requires that line twice anyway. A list has none.

**Test.** `TestRecordsWithAnEqualNewFieldMergeIntoAReorderedLog` was an expected failure. The scripts of TX4, TV8, TN7 and TM1 pass.
