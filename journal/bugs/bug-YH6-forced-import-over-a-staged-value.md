# YH6: a line that `put` has dropped from a forced import is merged away

**Found by** the tester of the corrections of import.

**How it showed.** The next import exited 0 instead of 9.

**Cause.** The fix of YF2 assumed that the forced import had replaced the committed value, and not a staged one.

**Fix.** That fix is undone.

**Test.** The script passes. The expected failure of YF2 fails CI if such a fix returns.
