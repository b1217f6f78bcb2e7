# YL3: one commit with a wrong clock hides merges from `log --since`

**Found by** the tester of the clients.

**How it showed.** A lab that was two hours behind committed on top of `main`, and 5 of 6 recent merges were omitted.

**Cause.** Any early child excluded a merge, even if an ancestor of the merge was later. A late ancestor did the same for `--until`.

**Fix.** Two such times exclude no merge.

**Test.** `TestWrongClockHidesNoMergeFromALogFilter` fails without the fix.

**Cost.** Next to a wrong clock, more merges are listed. A wrong time that no other commit contradicts is still believed.
