# TG11: a pack is truncated during its owner's commit, after its lock file is deleted

**Found by** the second tester of the file fixes.

**How it showed.** An import exited 0, and a concurrent `put` cut off its only copy.

**Cause.** The owner had passed its ownership check, and the new writer truncated the pack without the manifest's lock.

**Fix.** Leftover bytes are truncated only under that lock. If it is held, the writer takes another pack.

**Test.** `TestPackIsNotTruncatedDuringItsOwnersCommit` fails without the fix. The script passes.

**Cost.** Rarely one more pack.
