# TS4, TS5: a failed fsspec transaction stages changes, and DuckDB's OVERWRITE keeps old files

**Found by** an independent tester.

**How it showed.** Inside a failed `with files.transaction`, `to_csv("bkv://:KEY")` was staged, and so was an `rm`. In a successful one, a write overrode a later `copy` (TS4).
After `COPY ... (OVERWRITE)` of one row into a directory, its glob returned 377,121 rows (TS5).

**Cause.** fsspec's other file systems are cached for each thread, so pandas gets the object that has the transaction. This one is not cached, as it depends on the working directory. `rm`, `copy` and `mv` staged at once.
DuckDB joins a directory with the full names that `ls` returns, finds no such file, and deletes nothing. fsspec's memory file system has that fault too.

**Fix.** A transaction belongs to its thread or task, to its object, and to each object that is created inside it (python/bkv/transactions.py). A later `rm` or `copy` discards its earlier file of that key. The inherited class also forgot the earlier files at a nested block, and a forked process's writes joined a transaction that it never completes. Both are fixed.
The calls that DuckDB makes resolve an absent path of that doubled form.

**Not changed.** Another thread's write through the same object joins the transaction, as in fsspec, since pyarrow and thread pools write that way. The manual now says so.

**Tried and undone.** Commit c1daf61c also deferred `rm`, `copy` and `mv` to the block's end. A second tester showed that this loses data: after `rm(directory)`, pyarrow's own threads staged a new dataset at once, and the deferred `rm` then deleted it.
Any writer outside the transaction has that effect, as another process does, and a rewritten file can have equal bytes. So those calls take effect at once, as they do in fsspec's local file system, and a failed block keeps them.
That commit also gave overlapping blocks of two threads one stack, so that the failed one discarded the other's file. A third tester found the same for tasks, which inherit their context, and after a `start_transaction` that never ended.
So the stack of counts is gone: each block has its own list, and hands it to the enclosing block at its end.

**Tests.** python/tests/test_transactions.py, with a seeded model.
