# XM3: appends conflict in a log with NumPy arrays, or with only a header

**Found by** the tester of the sixth merge fixes.

**How it showed.** Appends conflicted if they printed `[0.1 0.2]`, or if both had a `Note:` line and the base was only `Operator: Ann`.

**Cause.** The fix of WL7 took any numbers in brackets for a heading. Only the base could show that a text is a log.

**Fix.** Several numbers are no heading. A text is also a log if both sides have added a line without `: ` or `=`, and the base has no `=`.

**Test.** `TestUnionMergesAppendsThatResembleFieldsOrHeadings` fails without the fix.

**Cost.** A section named `[1 2]` is not recognized.
