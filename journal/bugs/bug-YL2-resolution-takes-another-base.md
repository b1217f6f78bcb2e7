# YL2: `"take": "base"` commits another value than the resolve file shows

**Found by** the sixth tester of the clients.

**How it showed.** Two labs had forked at different values. After a commit to an unrelated key, the merge took the older one, and not the one that was shown.

**Cause.** The base is that of one step, and the steps are in the order of the heads' hashes. `conflict_id` omitted it.

**Fix.** The ID has a third part for the bases and, if they differ, their order. A resolution that takes the base must match it too.

**Test.** `TestResolutionTakesOnlyTheReportedBase` fails without the fix. The tester's script passes.

**Cost.** If the bases differ, an unrelated commit can make such a resolution outdated. One that gives the value still applies.
