# WP3: `status` exits 8 if an unsaved history has a gap

**Found by** a tester of the clients.

**How it showed.** After the loss of an ancestor commit was accepted, `status` failed with "missing object" whenever that history counted as unsaved: after
a server's loss, or for another remote.

**Cause.** It read every unsaved commit for its time, even a lost one.

**Fix.** A gap counts like a merge: it is no older than its known ancestors.

**Test.** `TestStatusOfAnUnsavedHistoryCrossesAGap` fails without the fix.

**Cost.** None.
