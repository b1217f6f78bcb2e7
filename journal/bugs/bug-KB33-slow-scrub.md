# KB33: latency slows the background scrub (open)

**Found by** the stress tests of 0.2.

**How it showed.** docs/repair.md gave 17 days or more for a scrub of 1.5 TB. At 150 ms, 0.2 needed 170 to 260 days. The page now gives
both.

**Cause.** The requests of a step are sequential, and one client at a time runs a step.

**Fix.** None. It delays the detection of bit rot, and a faster step is speed work.

**Test.** `TestKnownIssueLatencyLowersTheRateOfTheScrub`, an expected failure on a simulated clock: maintenance reads 0.27 MB a second at
150 ms, and 0.75 at 1 ms.

**Tried.** With a first batch of 1, 2 and 4 MiB in a routine step of `continuePass`, that test reads 0.16, 0.29 and 0.55 MB a second at 150 ms. The last one
passes, but the test's whole remote is then one batch. None was kept: a batch cannot be interrupted, and 4 MiB take three minutes at 24 KB/s, for
which the step holds the maintenance lease. A fix has to tell latency from a low bandwidth before the first batch.
