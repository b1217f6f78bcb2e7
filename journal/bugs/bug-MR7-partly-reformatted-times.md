# MR7: a few reformatted times merge with the old format

**Found by** a review of the rules, and shown on the real program.

**How it showed.** A spreadsheet rewrote 3 of 22 time keys, and both sides added one time. The result had it in both spellings.

**Cause.** The fix of [UM4](bug-UM4-one-edited-timestamp.md) required a quarter of the cells.

**Fix.** Two cells suffice.

**Test.** The case "two of many times reformatted" of `TestAmbiguousEditsOfATableConflict` fails without the fix.
