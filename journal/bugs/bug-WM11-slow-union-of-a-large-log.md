# WM11: appends to a large log merge three times slower

**Found by** the tester of the fifth merge fixes.

**How it showed.** Three commits and a merge of 200,000 lines of `[time] text` took 7 s of CPU, against 2.2 s before the fixes of WL7 and WL9.

**Cause.** The wider patterns of headings and settings ran on every line.

**Fix.** A log gets the narrower pattern (WM2), and a line's first or last character excludes it first. The same run takes 2.7 s.

**Test.** None, since tests are not timed.

**Cost.** None.
