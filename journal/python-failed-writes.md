# How the Python package tells a failed write from a complete one

**Problem.** fsspec has no call that aborts a write. Text wrappers, `fsspec.open`, pandas and pyarrow call `close` after a failure too, and the garbage collector closes the rest.
Release 0.5 staged all of those files (OU3).

| option | result |
|---|---|
| Override `__exit__` in each wrapper | `fsspec.open` and pandas create their own wrappers, so it covers only the method `open`. Not built. |
| Stage only in an explicit transaction | It is exact, but breaks `to_csv("bkv://:KEY")`. Not built. |
| `close` looks at the active exception and at its callers | Chosen. It covers `with` and `finally` at any depth of wrappers. |

An exception that was already active at `open` does not count, so a handler can write a report. A file that was opened earlier and is closed inside a handler is discarded, because
`except: file.close(); raise` looks the same. Each such discard has a warning. The finalizers of the module `io` have no Python frame, but call `_dealloc_warn` on the file below them.

**Wrong guess: every successful writer closes its file.** The first version passed its tests, and a probe of more callers then showed that a successful DuckDB `COPY` to `.csv.gz` staged nothing.
DuckDB drops a compressed file without `close`, and the user cannot close it. So an unclosed gzip, zstd or zip file is staged if it is complete by its format, and no part was written during a failure.
DuckDB also completes the stream after a failure, but first removes the file if `isfile` is true. So `isfile` reports a file that is open for writing, and `rm` discards it, as on a disk.
Python's own compressors get no such exception: the finalizer of a text wrapper completes their stream, and looks like a `close`.
fsspec's `open(compression=...)` has the same reliance on the garbage collector, so the writer compresses by itself.

**Wrong guess: a warning is enough.** Successful programs that never close their file lost it, and exited 0 (RA7). Now every discard is an error.

| option | result |
|---|---|
| Stage an unclosed file at a clean exit | Not built. A program that catches its failure also exits cleanly, and a commit before the exit would lack the file. |
| Stage a gzip stream that Python has ended | The finalizer of a text wrapper ends it too, without a Python frame, so a truncated value would be staged. |
| `close` always raises an error of its own | Not built. `fsspec.open` and pandas call `close` from `__exit__`, so it would replace the program's exception, even `KeyboardInterrupt`. |
| `close` raises the active exception again | Chosen. A wrapper propagates what it would have propagated, and an `except` clause cannot end as a success. `sys.exit(0)` and the ends of generators and loops get `DiscardedWriteError`. |
| A finalizer records its discard, and the next request raises it | Chosen. So the process cannot commit without the file. It raises once, so that a program can handle it. |
| `os._exit(1)` in a callback of `atexit` | Only outside POSIX. It skips the later callbacks and loses the buffers of other files. On POSIX, the C library calls `_exit(1)` after Python's shutdown, which replaces any other status too. |

**Cost.** 500,000 writes of 10 bytes take 0.48 to 0.57 s, against 0.41 to 0.43 s. One `put` of 200 MiB takes 0.5 to 0.6 s against 1.1 to 1.3 s, as it makes no temporary copy. Each is the range of three alternating runs.

## Files that are never closed

Making every unclosed file an error broke programs that release 0.5 served, such as `to_csv(files.open(...))`. I looked for one rule that would replace the mechanism, and found none that is both shorter and right.

| option | result |
|---|---|
| A finalizer counts as a `close`, as for Python's own files | The shortest: it needs no record of discards, exit status or format checks. But a traceback releases its file after the handler has ended, so a failed `to_csv(files.open(...))` is staged. That is OU3 again. Not built. |
| Keep the opener's frames, and read how they ended | A frame keeps its variables, and so the file, alive. Not built. |
| Stage at the next request or the exit, once the outcome is known | It would also end RA6, but `bkv commit` in a subprocess would silently lack the file. Not built. |
| `sys.settrace` | It works from 3.10, but slows every call while a file is open, and displaces debuggers and coverage. Not built. |
| `sys.monitoring` records which functions an exception has reached | Built in 42c10cd1, and undone. An unclosed file behaved as if its opener had used `with`, from Python 3.12. |
| **Discard it, with an error** | Chosen. It is the same on every Python version, and never silent. |

**Wrong guess: the interpreter's events show whether a write has failed.** They show that some exception passed some function. `RAISE` came too late for a failed `pickle.dump`, so that attempt added `C_RAISE`.
Neither came in time for a call with wrong arguments, so it excluded empty files. It passed its own tests, and an independent test then found [six more faults](bugs/0.5/RA7-inferred-outcome-of-unclosed-files.md), among them a silent loss and a staged partial value.
Each would have needed another case. This was the mechanism's second regression, so the inference is gone. It had also made 300,000 caught exceptions take 0.18 s instead of 0.04 s of CPU time.

These parts need no inference, and remain:

- **A forked worker** ends by `os._exit`. A finalizer of `multiprocessing` runs before the worker's threads have ended, and misses a plain fork. So the first write wraps `os._exit`.
  The wrapper only replaces a status of 0, and neither closes nor stages a file: a watchdog calls `os._exit` while other threads hold locks.
- **`open` checks its text options first,** so an unknown encoding leaves no file unclosed.
- **A failed `COPY` keeps its key.** DuckDB removes its output by the same `rm` as a program does. Returning without the deletion is a wrong answer for the program, and deleting loses the value for DuckDB.
  So `rm` of an open file whose key has an earlier value discards the file and raises, and DuckDB ignores that error. The cost is that a program which means to delete the key calls `rm` twice, or closes first.
- **Only a stream counts as complete.** A program that failed between two precompressed members had staged the first (RA6). DuckDB writes the gzip header by itself, and a zstd frame without its size, so only those starts are checked now.
  The cost is that an unclosed `write(gzip.compress(...))` is an error, like any other unclosed file.

## Not solved

| case | evidence |
|---|---|
| RA6 | A successful and a failed partitioned, compressed `COPY` make the same sequence of `isdir`, `mkdir`, `open`, `write` and finalizers, and both end their streams. The exception follows the last of them. Neither a delay nor an undo of the staged value can use it, as the next section shows. A refusal would break the successful `COPY`, which the manual promises. |
| PY1, and OU3 behind a cache | A cache calls nothing at `open`, and uploads by an ordinary `put`, also after a failure. Replacing its class of files [was undone](bugs/0.5/PY1-YL3-writes-behind-a-cache.md). |
| OU3, pyarrow's compressor | Its destructor calls `close` after the handler, exactly as a program does that keeps its file. |

### Reading the opener's exception, tried for a `close` in another thread

Both were built as prototypes. In *thread*, a `close` in another thread reads the opener's entry in `sys._current_exceptions()`. A suspended coroutine has no such entry, so *task* also
searches the referents of the opener's asyncio task for an exception. Each program ran 20 times on Python 3.12, with the same result each time.

| program | now | thread | task |
|---|---|---|---|
| fails, with `pool.submit(file.close).result()` in `finally` | partial value | right | right |
| fails, with `await asyncio.to_thread(file.close)` in `finally` | partial value | partial value | right |
| the same in a coroutine that the task awaits | partial value | partial value | partial value |
| succeeds, while the opener's thread handles an unrelated exception | right | **complete value discarded** | **complete value discarded** |
| succeeds, with an exception object in a variable of the coroutine | right | right | **complete value discarded** |

Neither was kept: each discards complete values, depending on what another thread is doing at that moment.
Both also seem to end the two asyncio cases if the pool is new, because its first worker runs before the coroutine is suspended. The table is for a pool with an idle worker, so the existing test alone would pass a wrong fix.

### A delay and an undo, tried for RA6 and pyarrow's compressor

Both were built as prototypes. The *delay* held each closed file until the exit, and dropped it if an exception had ended the program. The *undo* staged at once, noted the instructions that the main
thread was running, and restored the key at the exit if the traceback had the same ones. Each program ran with a partitioned, compressed `COPY`, and with a pyarrow compressor that only a success closes.

| program | now | delay | undo |
|---|---|---|---|
| succeeds | right | right | right |
| fails, unhandled | partial value with DuckDB | right | right |
| fails, and handles that, with or without `sys.exit(1)` | partial value | partial value | partial value |
| succeeds, and then dies of another exception | right | **complete value lost** | right |
| a loop whose second write fails | partial value with DuckDB | **first value lost** | **first value lost** with DuckDB |
| succeeds, and runs `bkv commit` | right | **the commit lacks the value** | right |

Neither was kept. A handled exception leaves no trace at the next request or the exit, so both tests would still fail, and pyarrow gains nothing. The one case that they end already exits 1 with a traceback,
and each of them loses complete values in exchange. To see a handled exception needs the interpreter's events, which is the inference that was undone above.
