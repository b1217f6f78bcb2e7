# YT4: an interrupted clone reports saved keys as absent

**Found by** the tester of the final corrections.

**How it showed.** `get` exited 7, and `ls` and `export` exited 0 without a key.

**Cause.** The branch is empty until the download ends.

**Fix.** A read of an empty branch exits 2 until `clone` has finished.

**Test.** `TestInterruptedCloneReportsNoKeyAsAbsent` fails without the fix.

**Unchanged.** `status` says `saved`, since that clone has no commit to save.
