# RA7: a Python program lost its write, and exited 0

- **Found by** the review of the fix of OU3, which ran 79 small programs against both releases. Release 0.5 staged those files.
- **How it showed.** A successful program never closed its file, or closed it in an `except` clause or during `sys.exit(0)`. It printed a warning, staged nothing, and exited 0.
- **Cause.** The package cannot tell those programs from failed ones, and reported its discard only by a warning.
- **Fix.** Every discard is an error: `close` raises, or the next request, or the process exits with status 1. See [the design](../../python-failed-writes.md).
- **Second fix.** That left a forked worker at exit status 0, since `os._exit` skips the check, and it refused every program that never closes its file. `os._exit` now has the check, and from Python 3.12
  an unclosed file is staged unless an exception has reached its opener.
- **Tests.** python/tests/test_discard_reports.py, and `test_unclosed_file_of_pandas_is_staged_unless_the_write_fails`. The tests that expected the discard of a successful program's file now make that program fail.
- **Not solved.** See the end of the design, which also has RA6 and PY1.
