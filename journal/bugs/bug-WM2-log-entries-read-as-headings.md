# WM2: entries of a log are read as headings

**Found by** the tester of the fifth merge fixes.

**How it showed.** Appends conflicted if one was `[10:00:02] #2 done`, or had no message.

**Cause.** The fix of WL7 accepted digits, trailing spaces and comments in a heading.

**Fix.** A text in which half of the lines in brackets have a message after `]` gets the narrower pattern from before WL7.

**Test.** `TestUnionMergesLogEntriesThatResembleSettingsOrHeadings` fails without the fix.

**Cost.** WL7 remains in an INI file with that many such lines.
