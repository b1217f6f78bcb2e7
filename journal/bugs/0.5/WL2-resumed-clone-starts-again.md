# WL2: a killed clone downloaded the parts of an upload again

- **Found by** the independent check of 9dcd9345.
- **How it showed.** A clone that was killed twice downloaded 1.91 times the data, on about half of the remotes.
- **Cause.** A fetch samples the parts of an upload only if it has that upload's head. The head's slice was read in the order of the random pack names, and so often last. The report's guess, the closure check, was wrong.
- **Fix.** That slice is the first extent of the read that has the parts. The ratio is 1.15 to 1.28. A first attempt read it in a request of its own, which a slow server then delayed
  (`TestSlowServerDoesNotDelayALargeFetch`).
- **Test.** `TestKilledFetchKeepsThePartsOfAnUpload`.
