# TV1: ST1 remains for a key whose values recur

**Found by** the third tester of the merge fixes.

**How it showed.** 24 labs merged three others daily, and each set its own key to one of five values. The analyst's merge took 11.6 s on day
11, and grew daily. Release 0.3 does that for any values.

**Cause.** The shortcut of nested bases applied only to values that do not recur, because it gave another value than the format's fold for
those (TN2). The assumption that other recursions end by themselves is wrong while the key keeps changing.

**Fix.** If the writes of a key each descend from the one before, every fold gives the last write, whatever the values: the base of a step has
the same last write as one of its sides. `endsWriteChain` checks that by ancestry, back to six writes before the nested bases. That is a
proof for a key with no older write. For others it is tested, and the shortcut differs from 0.3 only if a virtual base there lacks the last of
at least seven successive writes, and so is itself wrong. Nothing is stored, so a new clone is as fast as an old one.

**Test.** `TestWorkOfDailyMergesOfRecurringValuesDoesNotGrowWithTheHistory` was an expected failure: 980 and 3,602 reads on days 4 and 8,
and now about 970 and 1,350. `TestChainsOfRecurringValuesMergeAsByTheFullRecursion` compares with the full recursion, for chains that follow
concurrent writes. TN2's test fails with no older write checked, and passes from one on.

**Cost.** The commits of six more writes are read. With two values, `BenchmarkDailyMerges` takes 1.7 s in a new full clone and 2.2 s in a lazy one,
against 0.7 s and 0.9 s with a new value each day (mean of 3, shared machine).

**Not built.** A stored result for each fold leaves the first merge of each new clone to fold the whole history.

With `-two-value-histories 1800`, 6 of 10,192 merges differed from the full recursion with no older write checked, and none with two or six.
