# TX5: TM3 remains for a field of a new JSON object or file

**Found by** the fourth tester of the merge fixes.

**How it showed.** Two labs added one field, and main changed it after merging one of them. The other's value was replaced, in up to 9 of 14
merges.

**Cause.** One edit was located at the object and the other at its field. A new file had no edits.

**Fix.** The check lists each field of an added or deleted object, and treats a missing file as empty.

**Test.** `TestChangeOfAFieldInANewObjectDoesNotReplaceAnEqualAddition` was an expected failure before the fix. The tester's script passes.

**Replaced.** The check no longer identifies edits as described here, but compares two merge orders ([TX1](bug-TX1-equal-edit-with-another-count.md)), and the test still applies.
