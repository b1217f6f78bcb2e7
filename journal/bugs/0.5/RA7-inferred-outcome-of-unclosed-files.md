# RA7: the inferred outcome of an unclosed Python file was wrong in six ways

- **Found by** the test of 42c10cd1, which introduced them: about 50 small programs on Python 3.12, each compared with release 0.5.
- **Cause.** That commit inferred from `sys.monitoring`, frames and bytecode whether the writer of a file had failed.

| how it showed | wrong inference |
|---|---|
| An unclosed text file vanished without a warning, and the program exited 0. | An empty file whose opening instruction has raised never reached the program. But a loop had run that instruction again for another key, and the wrapper still buffered the bytes. |
| `finish(start())` with a `TypeError` staged a header over the old value. | An exception is reported before its call releases the arguments. |
| A successful loop over `csv.DictReader`, chunks of pandas or an asynchronous generator lost its file. | `RAISE` means a failure. It also reports the `StopIteration` that ends a loop. |
| `rm` of an open file returned, and kept the key. | A call from the instruction that opened the file is DuckDB's. A retry wrapper and `asyncio.to_thread` share an instruction too. |
| A complete report through `simplecache::` was refused in a context manager's handler. | `WITH_EXCEPT_START` anywhere on the stack belongs to the uploaded file. |
| A late `__del__` got `TypeError` instead of its own exception. | The callback still works while its module is being cleared. |

- **Fix.** The inference is removed. An unclosed file is discarded with an error, on every Python version. See [the design](../../python-failed-writes.md#files-that-are-never-closed).
- **Cost.** Three open bugs regain their earlier extent: RA7's refusal of unclosed files, OU3 behind a cache in a `with` block, and RA6 between gzip members.
- **Tests.** python/tests/test_overwriting_programs.py.
