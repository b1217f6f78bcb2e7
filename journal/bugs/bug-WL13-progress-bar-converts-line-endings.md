# WL13: a progress bar converts the line endings

**Found by** the fourth tester of the clients.

**How it showed.** One side's log began with `10%\r50%\r`. The other side's new lines got carriage returns.

**Cause.** The first terminator of a version was taken for its style.

**Fix.** If the versions differ in that, the first line feed of each decides.

**Test.** `TestProgressBarConvertsNoLineEndings` fails without the fix.

**Cost.** Those merges get another hash.
