# XV5: retries on a full replacement use up its reserve (open)

**Found by** the tester of the fixes of restores.

**How it shows.** Interrupted copies fill a replacement, and healing is retried dozens of times before their locks expire. `repair` exits 1 until space is freed by hand.

**Cause.** Each attempt appends to `lengths`, so the seal before a truncation no longer fits. It is a rest of XO5.

**Why it is open.** No fix has been tried. The test begins with the reserve used up.

**Test.** `TestKnownIssueInterruptedCopiesStayOnceTheReserveIsUsed` is the expected failure.
