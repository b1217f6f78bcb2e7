# VL2: `restore --prefix gain` discards the staged value of `gain2`

**Found by** the tester of clients. Release 0.3 has it too.

**How it showed.** The command exited 0 if `gain` itself had no staged change, and 2 if it had one.

**Cause.** `prefixGuard` saw only the changed keys, so it missed that the prefix is the whole name of a key or a directory.

**Fix.** A prefix that has selected a longer name is also looked up in the staged state. `rm --prefix` changes every selected key, and did not have the bug.

**Test.** Two cases of `TestRestoreRefusesAPrefixThatNamesAnUnchangedKey` fail without the fix. The script passes.

**Cost.** Two lookups for such a prefix.
