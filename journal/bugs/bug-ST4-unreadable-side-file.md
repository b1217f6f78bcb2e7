# ST4: an unreadable side file blocks the clone

**Found by** the stress tester.

**How it showed.** `status`, `push`, `fetch` and `repair` exited 1.

**Cause.** `ReadFile` did not classify `EIO`, and an update in place read the file first.

**Fix.** It is corruption, and the next write replaces the file.

**Test.** `TestUnreadableSideFileIsCorruptAndCanBeReplaced` fails on 0.3. The script passes.

**Cost.** What the file knew about a server is forgotten, as for zeroed bytes.
