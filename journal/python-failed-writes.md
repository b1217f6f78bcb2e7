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

**Not solved.** A layer that stores or removes its file by an ordinary call after its failure, such as `simplecache::`. The list is in docs/known-issues.md.
