# YN3: `union` takes `15 March: 2 samples` for a field

**Found by** the tester of the corrections of the last merge fixes.

**How it showed.** A field moved into the new record below such a title, and appends to dated logs conflicted.

**Cause.** The fix of YM5 read a number and some words as a name.

**Fix.** That part is undone.

**Test.** The case "dated titles" of `TestUnionKeepsAnAppendedFieldInItsRecord` fails without the fix.

**Cost.** That part of YM5 is open again.
