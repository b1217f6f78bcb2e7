# TA1: a continued append commits a late write whose fsync has failed

**Found by** the tester of continued appends.

**How it showed.** A push exited 0, and a clone exited 8 after an eviction. It was a regression of KB27's fix, and needs eight cuts, a late
request and a failed fsync.

**Cause.** The late request completed the range, and the acknowledged piece landed after it. The read-back got the page cache.

**Fix.** After the last acknowledgement, the file must end exactly at the end of the range. Otherwise the append is repeated.

**Test.** `TestContinuedAppendDoesNotCommitALateWriteWhoseSyncFailed` fails without the fix.

**Cost.** One more round trip for a continued append.
