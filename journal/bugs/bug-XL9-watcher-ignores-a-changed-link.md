# XL9: the watcher ignores a changed symbolic link

**Found by** the tester of the clients.

**How it showed.** After the link of `-C` was pointed at a new clone, the watcher logged `synced`, and saved none of its commits.

**Cause.** Only the resolved path was checked.

**Fix.** The watcher resolves the given path again whenever it reads the branch, and exits 1 if that leads to another clone.

**Test.** `linked_directory.txtar` does not end without the fix, and the script passes with it.

**Cost.** A few system calls each second.
