# UL6: a second header turns rows into title lines, and a deleted row returns

**Found by** the second tester of the clients.

**How it showed.** A logger appended a header with another column, and an analyst deleted an earlier row. The merge had that row again. With
the second header in the base, a key that both sides added above it was there twice. 0.3 does the same.

**Cause.** The later line replaced the header in one version only.

**Fix.** The check of UL3 applies to every rule. Merged lines above the header may not repeat a key that both sides added.

**Test.** `TestSecondHeaderWithOtherColumnsDoesNotUndoAnEdit` fails without the fix, and the script passes with it.
