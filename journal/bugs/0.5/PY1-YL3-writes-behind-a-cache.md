# PY1, YL3 and the rest of OU3: writes behind an fsspec cache, open

- **Found by** the review of the fix of OU3 (PY1), and the test of ba0f5f7b (YL3).
- **How it showed.** `simplecache`'s `open(..., compression=...)` stored nothing, and the program exited 0. A failed write was staged if a text wrapper or pyarrow closed the file, in a cache's transaction, or in an abandoned generator.
- **Cause.** A cache calls its target only to upload. The package looked for a failing `__exit__` on that stack, which most ways of closing a file lack. It got no call at all for a file that was never closed.
- **Attempt,** in a94da88f, 2fa52fb8 and 46123e31, as it was then. The package replaces fsspec's `LocalTempFile` by a subclass. Above a bkv file system, each such file has an empty `ValueWriter` that is opened and closed with it, and whose discard prevents the upload. So one set of rules covers both kinds of file.
  Writing to the `ValueWriter` itself would have been shorter, but programs use a cache for its seeks and appends.
- **Gaps of that fix,** found by the test of a94da88f. `open_files` had no guard, since it uploads before it closes (YP4). `put` now ignores that early upload, and the check of the stack is gone.
  A cache's transaction uploaded open files, `filecache`'s did not defer its files, and each rollback left its bytes in the cache, where the next append found them (YP3). One function now completes `simplecache`'s, and a rollback deletes the cached files.
  A private file for each write would have avoided that, but two appends in one transaction must share theirs. The subclass also broke the pickled files of other file systems (YP6), and now has fsspec's name.
- **Regressions,** found by the test of 8e411a6f. Deferring the files of `filecache` let a read in the transaction download the old value over the new one (YP10). That was undone, so its transaction stages each file at once, as it does on any file system.
  A discarded append deleted an earlier one of the same transaction (YP11). The cache's transaction now fails, and in `files.transaction` the next append does. `simplecache`'s transaction had always omitted a file in the mode `r+b`, and now has it. A guard above a `DirFileSystem` got a relative path (YP12).
- **Undone.** It had two rounds of regressions, one of them a silent loss, and it replaced a class and a method of fsspec for every user of the process. A cache shares one local file among all reads and writes of a path, and each fix met another use of that.
  The check of the stack is back: `put` discards a cache's files if the nearest `__exit__` has the active exception among its arguments, and only frames of fsspec and pandas lie between.
- **Tests.** Those with the mark `fails_behind_a_cache` in python/tests/test_failed_writes.py are expected to fail.
