# TM4: a criss-cross merge drops the last write, with another hash than 0.3

**Found by** the tester of the merge fixes.

**How it showed.** Four labs set one key to two values, with equal writes and a revert. Five days later a merge lost the last write, with
exit 0.

**Cause.** The fix of ST1 took a base with every write of a key for the merge of that key. After equal writes and a revert, a real merge can
have another value. Its list of commits also depended on what the clone had indexed, which kept the first property test from using the
shortcut at all.

**Fix.** The writes must form one sequence, each base must have its value, and so must the bases one level up. Their fold must then give the
last write. Otherwise the key is folded at every level, as in 0.3. The commits come from a graph that has all bases indexed.

**Test.** `TestLastWriteSurvivesBasesWhoseValuesDependOnTheMergeOrder` and `TestKeysWithTwoValuesMergeAsByTheFullRecursion` fail without the
fix. With `-two-value-histories 300`, 9 of 8,323 merges of 200 keys differed from the full recursion before, and none does now. The tester's
script passes.

**Cost.** `BenchmarkDailyMerges` takes 0.78 s instead of 0.25 s, and 1.2 s instead of 0.62 s in a lazy clone (shared machine).

**What failed.** Checking only the bases' own commits, or those one level up, missed this case: both levels were regular, and disagreed with
each other. One more exact level passed, but took 1.9 s. Equality with 0.3 remains tested, and not proved.
