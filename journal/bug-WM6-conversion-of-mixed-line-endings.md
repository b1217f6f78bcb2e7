# WM6: a conversion from carriage returns is partly lost

**Found by** the tester of the fifth merge fixes.

**How it showed.** A file with carriage returns and one line feed, converted by one side, merged to `a2\rb\nc\nx\n`.

**Cause.** The fix of WL13 took any line feed for the style.

**Fix.** It applies only if no side converted a line of the base.

**Test.** `TestUnionAdoptsAConversionOfMixedLineEndings` fails without the fix.

**Cost.** A version without any line feed still counts as a conversion, even if it is only a progress bar.

**Open.** `TestKnownIssueProgressBarWithoutALineFeedConvertsLineEndings` shows what remains. The same bytes can be a correct merge of another format.
