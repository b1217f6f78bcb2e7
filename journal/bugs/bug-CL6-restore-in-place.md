# CL6: after a restore in place, the watcher neither exits nor syncs

**Found by** the tester of clients.

**How it showed.** After `cp -a backup/. lab/`, every sync exited 8.

**Cause.** Only inodes were compared, and `readTail` reported a shorter or different manifest as one without new edits.

**Fix.** A manifest that does not continue the last one read is `ErrReplaced`, so the watcher exits.

**Test.** `TestRestoreInPlaceIsAReplacement` fails on 0.3. The script passes.

**Cost.** One more read of 8 bytes from each manifest file at each lock. A restore that is followed by enough rewrites before the
process looks again is not noticed.
