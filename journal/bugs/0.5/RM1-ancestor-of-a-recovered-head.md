# RM1: a restored push is still reported as lost

**Found by** an independent tester of the marks.

**How it showed.** A partial push between two saved ones left two marks on a branch. Both servers lost the entries, the branch diverged, and the author's `repair` restored its head under `recovered/`.
`repair`, `verify` and `remote status` kept exiting 8 for the older mark, and no clone could end that.

**Cause.** Only a `recovered/` branch of exactly the marked commit counted.

**Fix.** A missing mark is also compared with the other `recovered/` branches of its ref. Their names follow from the ref's name and the marked or read heads, so finding them needs no request.
A branch that has neither a mark nor been read counts after the next pass.

**Test.** `TestRecoveredBranchContainsTheEarlierMarksOfItsRef`
