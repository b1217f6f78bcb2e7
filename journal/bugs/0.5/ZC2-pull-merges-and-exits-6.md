# ZC2: a named pull merged, and then exited 6

**Found by** an independent tester. It is a regression of the fix of seed 6000220001032; release 0.5 does not have it.

**How it showed.** After a new epoch, the link failed while `pull origin main` compared the other refs. The branch had moved, and the error said only that the remote was unreachable. If one server failed there, the command exited 5 although it had read both.

**Cause.** `runRead` called `CheckReadComplete` at the end of the command, when a server that had failed after the read looked like one that was never read.

**Fix.** `fetch`, `pull` and `clone` call it directly after their fetch. They keep a partial result for the end, and return any other error before they change a local branch.

**Cost.** None.

**Test.** `TestReadOfOneBranchSucceedsIfServersFailInTheComparisonOfTheOtherRefs`.
