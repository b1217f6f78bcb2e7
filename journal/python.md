# Python

## The problem

The shipped example started one process for each key: 30 keys took 22 s at 40 ms, or an extrapolated 2 hours for 10,000. A resident process alone would not have helped,
since 16 goroutines that call `Get` still needed an extrapolated 100 s. Round trips dominate, so the interface must batch.

## Decisions

| question | options | choice |
|---|---|---|
| transport | cgo; a port; one child on stdin and stdout | The child. It needs no compiler, port or token. |
| what a read names | revision and key; the value's hash | The hash, from an earlier `stat`. With a branch name, two ranges of one Parquet file could come from two commits. |
| where a prefetch keeps values | a cache in Python; the clone's store | The store. A cache of the last batch is read again and again if a loop visits the files in another order. |
| writes through fsspec | commit each file; stage | Stage, under git's name `:KEY`. A file system has no place for a message, and one commit for each file bloats the history. |
| read-ahead of an open file | fsspec's 5 MiB blocks; 64 KiB that double while reads are sequential | The second. One block at a footer would exceed the target of 1 MB. |

Three inherited behaviours of fsspec would have given wrong answers, and are overridden:

- `exists` takes any exception for absence, also an unreachable server.
- A buffered file uploads its partial content when its `with` block raises.
- Its instance cache would keep a relative `repository` after the working directory changes.

pandas creates a file system object for each file. So the child process and the prefetch state belong to the repository's path, and not to that object.

`modified` returns the current time. A key has no time, and DuckDB validates its cache of remote files by that value. This is a precaution: no stale read was observed.

## Measurements

Two OpenSSH servers behind a proxy with a round trip of 40 ms, format 2, a new lazy clone for each run, including both logins. The machine's load was about 8 of 32 cores.
The 10,000 CSV values have 3.7 KB each, and every run compared all bytes.

| case | seconds, three runs |
|---|---|
| `bkv get --batch`, the floor | 1.56, 1.66, 1.59 |
| `read_many` | 1.83, 1.89, 1.78 |
| `cat` of a glob | 1.96, 1.96, 1.91 |
| a loop that opens each file of a glob | 4.97, 4.52, 4.97 |
| the footer of a 200 MB Parquet value; the clone grew by 146 KB | 1.03, 0.99, 0.99 |
| `read_history` of 88 versions, in a history of 90 commits | 0.73, 0.75, 0.72 |

The loop pays two requests over the pipe for each file, and waits for three batches. Writing the 10,000 values in one transaction took 0.71 s.

## Open

- `read_history` walks the whole history, as `log --key` does. It returns whole values, and not the history of one cell.
- A glob lists everything under its fixed prefix that the program's coarser pattern selects.
- A range of an append-only file reads all of its segments, since only the whole content has a hash. The first version returned the manifest instead of the content: the two features were written at the same time.
