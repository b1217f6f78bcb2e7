# RA7: a Python program lost its write, and exited 0

- **Found by** the review of the fix of OU3, which ran 79 small programs against both releases. Release 0.5 staged those files.
- **How it showed.** A successful program never closed its file, or closed it in an `except` clause or during `sys.exit(0)`. It printed a warning, staged nothing, and exited 0.
- **Cause.** The package cannot tell those programs from failed ones, and reported its discard only by a warning.
- **Fix.** Every discard is an error: `close` raises, or the next request, or the process exits with status 1. See [the design](../../python-failed-writes.md).
- **Cost.** Those programs still need a change, as the changelog says. A program that handles a failure and leaves its file unclosed gets one more exception.
- **Tests.** python/tests/test_discard_reports.py.
- **Not solved.** A process that ends by `os._exit` has no exit check. RA6 does not follow from this rule: no call of DuckDB's shows that its partitioned `COPY` has failed.
