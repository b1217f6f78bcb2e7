# TX3: an equally short renumbering of a descending index, or above a footer, merges

**Found by** the fourth tester of the merge fixes.

**How it showed.** Under `key = ""`, an edit landed in another row.

**Cause.** The fix of TV4 counted an equally short script only for keys that agree from the top.

**Fix.** It also counts if the checked rows have all the numbers, and those ascend in the direction of the check.

**Test.** `TestEquallyShortRenumberingOfADescendingIndexOrAboveAFooterConflicts` was an expected failure before the fix. The tester's script
passes.
