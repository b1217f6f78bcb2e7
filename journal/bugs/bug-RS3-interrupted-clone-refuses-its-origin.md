# RS3: an interrupted clone refuses to merge the unrelated branches of its origin

**Found by** a tester, as a lead: such a clone stays marked as cloning.

**How it showed.** After a failed `clone` and a `fetch` in its directory, a merge of `origin/lab/*` was refused as unrelated, against docs/merging.md.

**Cause.** The origin was marked as cloned only when `clone` ended.

**Fix.** It is marked when it is added. The mark `cloning` stays, as it only lets the same `clone` continue.

**Test.** `TestInterruptedCloneMergesTheUnrelatedBranchesOfItsOrigin` fails without the fix.
