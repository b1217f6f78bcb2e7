# XL8: a lazy clone's import keeps a corrupt record

**Found by** the tester of the clients.

**How it showed.** After bit rot in an unpushed value, an import of the intact file exited 0, and `push` still exited 8. A rename committed the unreadable value again.

**Cause.** A lazy clone only hashes a file that equals a known value.

**Fix.** It writes those of its objects that the store has, which checks and replaces their records.

**Test.** `TestLazyImportReplacesCorruptRecord` fails without the fix, and the script passes with it.

**Cost.** Such an import reads the local records of unchanged files, as in a full clone.
