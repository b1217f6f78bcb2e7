# WF2: `restore gain/a --prefix gain` discards the staged value of `gain2`

**Found by** the fixer of files, from a lead of a tester.

**How it showed.** The command exited 0, and 2 without `gain/a`.

**Cause.** `prefixGuard` ignored named keys altogether, so it missed that `gain` is a directory.

**Fix.** A named key is still no unintended selection, but shows that the prefix is a whole name.

**Test.** `TestRestoreRefusesAPrefixThatNamesTheDirectoryOfANamedKey` fails without the fix.

**Cost.** None.
