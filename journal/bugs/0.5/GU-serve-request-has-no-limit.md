# A request of `serve` has no size limit

**Found by** the independent check of 9dcd9345.

**How it showed.** A line of 700 MB aborted the process under a memory limit of 600 MiB.

**Cause.** It read a line of any length.

**Fix.** A line of more than 256 MiB exits 2, with a peak of 270 MiB for that input. The Python package splits its reads into requests of 100,000 ranges.

**Cost.** A transaction of more than a few million keys is refused.

**Tests.** `TestServeRefusesALongRequestWithoutReadingIt`, `FuzzServeRequests`, `test_many_ranges_are_split_into_requests`.
