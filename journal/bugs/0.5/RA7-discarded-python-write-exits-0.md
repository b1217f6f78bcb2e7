# RA7: a Python program lost its write, and exited 0

- **Found by** the review of the fix of OU3, which ran 79 small programs against both releases. Release 0.5 staged those files.
- **How it showed.** A successful program never closed its file, or closed it in an `except` clause or during `sys.exit(0)`. It printed a warning, staged nothing, and exited 0.
- **Cause.** The package cannot tell those programs from failed ones, and reported its discard only by a warning.
- **Fix.** Every discard is an error: `close` raises, or the next request, or the process exits with status 1. See [the design](../../python-failed-writes.md).
- **Second fix.** That left a forked worker at exit status 0, since `os._exit` skips the check. `os._exit` now has the check.
- **Third fix.** A pool ignores that status. Both pools of the standard library fail a task whose result cannot be pickled, so a worker that opens a file wraps `ForkingPickler.dumps`, and raises the discard for the next successful result.
  If a file is still open then, it first runs the garbage collector: the test of a94da88f found that `tarfile` leaves its file in a reference cycle (YP5). A file that the worker keeps may be meant for a later task, so that loss stays silent.
  A flag in shared memory would have covered only `fork`, and only a parent that had imported the package.
- **Cost.** Those programs still need a change, as the changelog says. An attempt to stage their files [was undone](RA7-inferred-outcome-of-unclosed-files.md).
- **Tests.** python/tests/test_discard_reports.py.
- **Not solved.** See the end of the design, which also has RA6.
