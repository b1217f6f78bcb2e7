# TV4: deleting the first rows of an indexed table conflicts

**Found by** the third tester of the merge fixes.

**How it showed.** Under `key = ""`, both sides deleted the first row, and the merge reported a renumbering. Release 0.3 merges it.

**Cause.** The fix of TN6 treated an index as descending, where an equally short edit script counts.

**Fix.** An equally short script counts only for keys that agree from the top.

**Test.** `TestDeletionOfTheFirstIndexedRowIsNoRenumbering` fails without the fix. The tester's script passes.
