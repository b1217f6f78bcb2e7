# XV5: retries on a full replacement use up its reserve (one case open)

**Found by** the tester of the fixes of restores.

**How it shows.** Interrupted copies fill a replacement, and healing is retried dozens of times before their locks expire. `repair` exits 1 until space is freed by hand.

**Cause.** Each attempt appends to `lengths`, so the seal before a truncation no longer fits. It is a rest of XO5.

**Fix.** While a stale server has the locks of earlier copies, a step restores the reserve before it copies, and fails if that does not fit.

**Test.** `TestRetriedCopyDoesNotTakeTheSpaceOfTheReserve` fails without the fix. The script passes, with 150 retries.

**Cost.** One more request in such a step.

**Open.** Other writes can still take that space: another program, an earlier release, or the entries of thousands of retries. No pack may be truncated without its seal.
`TestKnownIssueInterruptedCopiesStayOnceTheReserveIsUsed` is the expected failure.

**Review after 0.4.** Not accepted as a limit. See [fault-test-review.md](../fault-test-review.md#after-release-04).
