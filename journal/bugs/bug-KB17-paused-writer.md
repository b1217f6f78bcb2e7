# KB17: `import` stages the partial file of a writer that it cannot see (fixed for an open file)

**Found by** the developers of release 0.3, as a known fault.

**How it showed.** A writer paused, and the import staged what it had written, with exit 0.

**Cause.** Two histories leave the same file. In one, a program writes `0.9`, closes the file and has finished. In the other, it does
the same and later appends `7`. Bytes, times and open descriptors are equal, yet the first must be staged and the second skipped. The
same holds for a writer on another machine.

**Fix.** None is possible for that case. The lease of LB8 shows a shared memory map (`TestFileWithOnlyAWritableMappingIsUnfinished`). It should also show
another user's writer, if the importer owns the file or is root; that was not tested. A writer that pauses at the end of a line or in binary data is still not held back,
because programs keep complete files open for days. The next import stages the rest.

**Test.** `TestFileOfPausedWriterThatClosedItIsSkipped` is an expected failure.

**Cost.** `--min-age`, or a temporary name, avoids it.

**Review after 0.4.** Accepted as a limit for a closed file or another machine. An open writer on a system without leases stays open. See [fault-test-review.md](../fault-test-review.md#after-release-04).

**Fixed on Windows.** `ReOpenFile` without `FILE_SHARE_WRITE` fails while any process has the file open for writing. `TestIncompleteLineIsNotReadUntilItsWriterClosesIt` fails
without that under Wine 8.0, and passes with it; it has not run on Windows. A writer that opens the file between the two system calls gets a sharing violation. An import
asks only about recent text that ends inside a line.

**Fixed on macOS and BSD, without a run there.** bkv asks the base system's `lsof` or `fstat` for the inodes that are open for writing, and confirms a match with a second run for that path.

| option | why not |
|---|---|
| `proc_listpidspath`, `proc_pidfdinfo`; the `kern.proc.filedesc` sysctl | They need cgo or hand-written structure layouts, which no test here could check. |
| gopsutil | We found `OpenFiles` for Linux and Windows in its pull requests, and only a count of descriptors for macOS. |
| One run for each file | An export asks three times for each file that it replaces. |

`TestLsofFindsOnlyCurrentWriters` runs the code with Linux's `lsof`. `TestFstatOutputGivesTheWrittenInodes` uses lines that we wrote after the manuals' columns. A slow listing showed a flaw that Linux had too:
a writer that started during the listing was missed for as long as the list was reused. A file that was modified since the start of the list now renews it.
Another user's writer stays invisible where the kernel hides that user's processes, as on Linux without a lease. That is the limit of a writer on another machine.
