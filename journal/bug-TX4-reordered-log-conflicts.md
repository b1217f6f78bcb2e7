# TX4: appends to a reordered log conflict on an equal new field (open)

**Found by** the fourth tester of the merge fixes.

**How it showed.** 2 of 400 random logs conflicted, as in release 0.3.

**Cause.** This is the cost of TV8's fix: such a field cannot be told from a list's item.

**Fix.** None. The exemption that merged these logs duplicated items.

**Test.** `TestRecordsWithAnEqualNewFieldMergeIntoAReorderedLog` is the expected failure.
