# XN5: `export` and `init` create group-writable directories

**Found by** the tester of the fixes of merges and clients.

**How it showed.** In a setgid project directory they ignored umask 077. It was a regression of the fix of XL2.

**Cause.** That fix applied to every path.

**Fix.** It applies only inside a shared store.

**Test.** `TestDirectoriesOutsideAStoreFollowTheUmask` fails without the fix, and the script passes with it.

**Cost.** None.
