# YH2: a corrupt earlier value stops a whole import

**Found by** the tester of the corrections of import.

**How it showed.** `import` exited 8, and staged no other file.

**Cause.** The fix of YF2 read the value that a forced import had replaced.

**Fix.** That fix is undone.

**Test.** The script passes. The expected failure of YF2 fails CI if such a fix returns.
