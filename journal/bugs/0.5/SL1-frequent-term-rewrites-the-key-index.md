# SL1: a frequent term made maintenance rewrite the key index, and then stopped it

- **Found by** the independent check of 9dcd9345, with 480,000 commits under `lab/` and with a model of the merge policy.
- **How it showed.** 520 further pushes made `maintain` write 123 MB in 75,751 requests, against 0.1 MB in 2,224. At 2^22 commits with one term the index stopped.
- **Cause.** The policy took the entries of one region for a sample of all. No split divides one hash, so its region became deeper at each merge, and every other region had to follow. The object index
  had the same fault for a file that every push contains.
- **Fix.** Sizes are estimated from all regions, an oversized run is never merged again, and the largest merge is capped: [index-growth.md](../../index-growth.md). The same 520 pushes write 0.13 MB in 2,462 requests.
- **Test.** `TestGrowthWithFrequentHashes`, `TestFrequentHashKeepsEveryLocationInBoundedRuns`, `TestUnfinishedDeepMergeIsCompletedWithFewFiles`.
