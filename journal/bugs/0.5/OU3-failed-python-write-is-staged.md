# OU3, CN11: a failed Python write stages a truncated value

**Found by** the independent check of 9dcd9345.

**How it showed.** After an exception in `with fsspec.open`, `to_csv` or `to_parquet`, the partial file had replaced the staged value.

**Cause.** Only `__exit__` of the innermost file knew of the exception. Every wrapper and the garbage collector call `close`.

**Fix.** `close` discards the value during a newer exception or in a finalizer. An fsspec transaction, `put`, `pipe` and `copy` stage all keys or none.
See [the design](../../python-failed-writes.md), and docs/known-issues.md for the cases that remain.

**Behind a cache.** `simplecache` and `filecache` upload by an ordinary `put`. That call now discards the files if the nearest `__exit__` on its stack has the active exception among its arguments, and only frames of fsspec and pandas lie between.
A `close` in a `finally` clause, or by a text wrapper without a Python frame, makes the same calls as a handler that writes a report, so those still stage the partial value. A wider fix [was undone](PY1-YL3-writes-behind-a-cache.md).

**Cost.** A program that never closes its file now gets an error and no value. `copy` needs temporary space for all of its values.

**Tests.** python/tests/test_failed_writes.py.
