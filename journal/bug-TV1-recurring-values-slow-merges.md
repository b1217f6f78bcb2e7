# TV1: ST1 remains for a key whose values recur (open)

**Found by** the third tester of the merge fixes.

**How it showed.** 24 labs merged three others daily, and each set its own key to one of five values. The analyst's merge took 11.6 s on day
11, and grew daily. Release 0.3 does that for any values.

**Cause.** The shortcut of nested bases applies only to values that do not recur. The assumption that other recursions end by themselves is
wrong while the key keeps changing.

**Fix.** None. The shortcut did cover recurring values, and then gave another value than the format's fold (TN2). A wrong merge is worse
than a slow one, so the restriction stays. A stored result of each fold of bases would need no shortcut, and would also end GR1. That has
not been built.

**Test.** `TestWorkOfDailyMergesOfRecurringValuesDoesNotGrowWithTheHistory` is the expected failure.
