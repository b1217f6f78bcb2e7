# OU9: a fork during a prefetch deadlocks

**Found by** the independent check of 9dcd9345.

**How it showed.** 8 to 11 of 20 children hung at their first read.

**Cause.** They inherited the prefetcher's lock while it was held. They also inherited the pipes to the parent's program, with any buffered part of a request.

**Fix.** A forked process drops the prefetchers, and closes those pipes without a flush.

**Cost.** None.

**Tests.** `test_fork_during_a_prefetch_and_a_request_disturbs_neither_process`.
