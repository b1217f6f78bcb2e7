# KB33: latency slows the background scrub (open)

**Found by** the stress tests of 0.2.

**How it showed.** docs/repair.md gave 17 days or more for a scrub of 1.5 TB. At 150 ms, 0.2 needed 170 to 260 days. The page now gives
both.

**Cause.** The requests of a step are sequential, and one client at a time runs a step.

**Fix.** None. It delays the detection of bit rot, and a faster step is speed work.

**Test.** `TestKnownIssueLatencyLowersTheRateOfTheScrub`, an expected failure on a simulated clock: maintenance reads 0.27 MB a second at
150 ms, and 0.75 at 1 ms.

**Tried.** Starting a routine step of `continuePass` with a batch of 4 MiB makes that test pass. It was not kept, because its effect on slow links and
on the other tests was not measured.
