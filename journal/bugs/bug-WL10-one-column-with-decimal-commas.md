# WL10: the digits of two numbers with a decimal comma are merged

**Found by** the fourth tester of the clients.

**How it showed.** In a table of one column, `2,5` was changed to `4,5` and `2,75`. The result was `4,75`.

**Cause.** The comma was detected as the delimiter.

**Fix.** If the header has no comma or is itself such a number, and the rule sets no delimiter, two numbers are not merged into a third.

**Test.** The case "one number a row" of `TestAmbiguousEditsOfATableConflict` fails without the fix.

**Cost.** With `header = false`, such a file still reads as two columns of integers, so its rule needs `delimiter = ";"`.
