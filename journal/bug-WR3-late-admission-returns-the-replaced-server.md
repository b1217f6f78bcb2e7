# WR3: maintenance that overlaps a replacement returns the old server (open)

**Found by** a tester of the operator's tools.

**How it showed.** A lab began to heal a server, and the creation of its marker was delayed until an operator's `repair` had admitted a replacement. That lab's syncs
then exited 0 on the old server, and the operator's exited 5. Nothing was lost.

**Cause,** by reading. Both admissions have the same epoch, and each directory with a marker of the latest epoch passes. The old server's next epoch retires the replacement.

**Fix.** None was attempted, for lack of time. The admission of a `repair` could skip an epoch, so that it outranks one that maintenance has chosen from the same state.

**Test.** `TestKnownIssueLateAdmissionReturnsTheReplacedServer` is the expected failure.
