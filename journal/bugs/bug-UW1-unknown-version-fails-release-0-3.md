# UW1: an unknown file version makes an import of 0.3 exit 8

**Found by** the tester of the second fixes of files.

**How it showed.** After 0.4 had used a moved clone, 0.3 reported a missing object and staged nothing.

**Cause.** 0.3 took the marker of an unknown version for a value, and read it as the base of a rule.

**Fix.** The marker's size exceeds the limit of a rule, so 0.3 reports a conflict for that file alone.

**Test.** `TestUnknownVersionIsTooLargeForARule` pins that. The script, which runs 0.3, fails without the fix and passes with it.
