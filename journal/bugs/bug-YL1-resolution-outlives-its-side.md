# YL1: a resolution applies after the chosen lab has changed the key

**Found by** the sixth tester of the clients.

**How it showed.** Two labs set `gain` to 0.98, and a third to 0.97. The analyst took the first, which then reverted. The merge committed 1.00, with exit 0.

**Cause.** `conflict_id` covered only the set of values in contention, but `take` and `prefer` name a head.

**Fix.** The ID has a second part for the value of each named side. A resolution that names a side must match that side's value too. A side that was not listed cannot be taken or preferred. One with a value or a hash
still applies on any branch.

**Test.** `TestResolutionIsOutdatedOnceItsSideHasAnotherValue` fails without the fix. The tester's script passes.

**Cost.** The ID grows by 13 characters for each side. Such a resolution no longer applies if an earlier release wrote its ID.

**What failed.** One digest of all sides changed after unrelated commits in 94 of 465 generated conflicts, since the list of sides depends on the heads' ancestry and order.
