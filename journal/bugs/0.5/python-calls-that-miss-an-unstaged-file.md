# Python calls that missed a file which was not staged yet

- **Found by** an independent tester, as leads. Each was reproduced by its test.
- **How it showed.** In a transaction, `touch(truncate=False)` emptied a file that the block had written, and `mode="create"` replaced one. `rm([PATH])` left an open file, whose `close` then staged it.
- **Cause.** The first two asked `exists`, which sees only staged keys. `rm` looked for an open file only if its argument was a string.
- **Fix.** They also consult the transaction's files, and raise what they raise for a staged key. `rm` of a list discards the open files that it names, and deletes their keys as before: only DuckDB's `rm` of one path must keep a value.
- **Cost.** Each exclusive creation scans the files of its transaction. At first it parsed each path, and an independent test found that 8,000 creations took 64 s instead of 6.2 s (ZG6).
  It now parses only the paths that contain its key: 10 s against 51 s, in one run on a busy machine. That is still quadratic, but the usual limit of descriptors allows only about 1,000 files.
- **Tests.** `test_pending_files.py`.

## Open: another thread closes a failed write (OU3)

`await asyncio.to_thread(file.close)` in a `finally` clause stages the partial value. `close` reads the exceptions of its own thread, and the failure is held by a suspended coroutine, which no thread is running.
No fix was built: refusing every `close` from another thread would break pyarrow and DuckDB, whose workers close files. The test is `test_failed_write_that_another_thread_closes_is_not_staged`.

## Not a bug: edits conflict after a failed first marker

If the first marker cannot be written, as on a full disk, later edits there conflict even once it could be. That was reproduced. The import warns of it, and `import --exclusive` ends it.
Another clone may have imported the unmarked directory meanwhile, so a later marker cannot confirm the recorded versions.
