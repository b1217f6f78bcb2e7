# WM6: a conversion from carriage returns is partly lost

**Found by** the tester of the fifth merge fixes.

**How it showed.** A file with carriage returns and one line feed, converted by one side, merged to `a2\rb\nc\nx\n`.

**Cause.** The fix of WL13 took any line feed for the style.

**Fix.** It applies only if no side converted a line of the base.

A version that has only carriage returns, and has converted no line of the base, is a progress bar or a rewritten file with those line endings. The bytes
do not tell which, so it conflicts with a version that has line feeds.

**Test.** `TestUnionAdoptsAConversionOfMixedLineEndings` and `TestProgressBarWithoutALineFeedConvertsNoLineEndings` fail without the fix.

**Cost.** That conflict, also if a side edits every line while it converts the line endings.
