# XL2: a second user's umask makes the owner's writes fail

**Found by** the tester of the clients.

**How it showed.** In a clone that a group shares, an import with umask 022 replaced `manifest`. The owner's `put` then exited 1.

**Cause.** New files had the mode that the umask allows.

**Fix.** If `.bkv` is setgid and group-writable, each file, directory or lock that is created in it gives the group its owner's access. A kill between the two steps still leaves one that its creator has to `chmod`.

**Test.** `TestNewFilesOfAGroupCloneAreWritableByTheGroup` fails without the fix, and the script passes with it.

**Cost.** A few system calls for each created file and each lock of such a clone.
