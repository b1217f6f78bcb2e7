# XO6: the return of lost data never ended while a lab kept pushing

- **Found by** an independent tester of the manual's procedures, on 8ab3b144.
- **How it showed.** A branch had moved on since both servers were restored, so `remote copy OFFSITE origin --replace` exited 3. The advice was to push a merge to the offsite copy, from which the lab's next push diverged again.
  Meanwhile the live pair stayed marked as a copy.
- **Cause.** A return treated a diverged head as a rebuild does, where nobody pushes to the destination.
- **Fix.** It keeps that head under `recovered/`, as a clone does that pushes a lost head back. The merge then goes to the live pair, as an ordinary push. The same rule serves [a tag](XO2-recreated-tag-blocks-the-copy.md).
  The first fix also required a loss without an intact peer. A second tester showed that `--accept-loss` records none, so that condition is gone.
- **Test.** `TestReturnKeepsTheLostHeadOfABranchThatHasMovedOn`.
