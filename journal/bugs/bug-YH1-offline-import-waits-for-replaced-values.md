# YH1: an offline lazy import waits for each edited forced import

**Found by** the tester of the corrections of import.

**How it showed.** Each file took one retry timeout, and was skipped.

**Cause.** The fix of YF2 downloaded the value that the forced import had replaced.

**Fix.** That fix is undone.

**Test.** The script now ends in 0.1 s, and still fails for the conflict of YF2. The expected failure of YF2 fails CI if such a fix returns.
