# ST1: merge time grows exponentially when branches merge each other daily

**Found by** the tester of sizes and storage faults.

**How it showed.** With 36 labs and 10 analysts who merge each other daily, one merge took 30 s on day 6, five times that of the day before.

**Cause.** `findPartialBase` projected the bases on another set of keys at each call, so the memo of virtual bases rarely hit, and the
recursion ran to the first commit for every key that a lab updates daily.

**Fix.** `mergeBaseKeys` folds each pair of bases and key once. It needs no fold if some bases contain every write of the key and agree on
it (`findCompleteValues`). That applies only to the bases of bases.

**Test.** `TestWorkOfDailyMergesDoesNotGrowWithTheHistory` counts object reads: 3,343 on day 4 and 45,294 on day 8 in 0.3, where it fails,
and 1,202 on day 8 and 1,101 on day 16 now. `repro_exponential_merge.py` passes. `BenchmarkDailyMerges` takes 0.25 s on day 365 in a new
full clone, and 0.62 s in a lazy one (mean of 3, shared machine, local remote).

**Cost.** One diff for each commit between nested bases, whose trees a lazy clone downloads.

**Equality with 0.3 is tested, not proved.** `TestNestedBasesGiveTheResultOfTheFullRecursion` compares with a model that recurses to the
first commit. With `-histories 24000`, 310,163 clean merges had the model's tree and none had another. 256 became conflicts through the fix
of MG12, and 3 became conflicts of the common ancestors, which were not traced. None of 109,273 conflicts became a merge. GR1 has the
workloads that are still slow.

These figures are those of the first fix. TM2, TM4 and TM7 have its faults, and the rule and the figures that replaced it.
