# CL13: a failing `clone` deletes a commit

**Found by** the tester of clients.

**How it showed.** A script committed while the clone waited for its servers, and the directory was then deleted.

**Cause.** `Clone` deleted the repository whenever it had received no object.

**Fix.** It deletes it only under the write lock, and only if it has no ref and no staged change.

**Test.** `TestFailedCloneDeletesOnlyUnusedRepository` fails on 0.3. The script passes.

**Cost.** None.
