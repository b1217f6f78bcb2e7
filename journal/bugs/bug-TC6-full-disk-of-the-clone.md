# TC6: a large push fails while the disk of the clone is full

**Found by** the tester of the core.

**How it showed.** Each attempt exited 1, and left committed parts on the servers.

**Cause.** An early commit of parts returned the error of storing the server state, which only a resumed push needs.

**Fix.** The push continues, and warns at its end, like the other writers of that state. Such a push cannot resume if it is killed.

**Test.** `TestLargePushIsSavedAlthoughTheCloneCannotStoreItsProgress` fails without the fix. The script passes.
