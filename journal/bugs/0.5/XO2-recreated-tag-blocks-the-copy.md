# XO2: a tag that was created again after a restore blocked `remote copy` for good

- **Found by** an independent tester of the manual's procedures, on 8ab3b144.
- **How it showed.** Both servers lost a tag in a restore, and an analyst saved that name at another commit. Each copy then exited 3, and advised a merge. So did the return from the copy,
  which left the live pair marked as a copy, so that `remote gc` and a move exited 2.
- **Cause.** A copy refused every diverged tag, and nothing can end such a divergence.
- **Fix.** The value of the remote that the labs use wins, and the destination keeps the other under `recovered/`. To move its own tag, a copy needs a loss without an intact peer on the source, and every server in service. Its entry must have no confirmation, which only a push to the copy leaves: a second tester found that such a tag moved too.
  Comparing the orders of the tag and the loss failed, since a lost move's order can exceed that of the loss.
  The return then succeeds, which removes the mark of a copy. A tag that somebody has pushed to the copy of an intact source is still refused, now with advice that works.
- **Not built.** Keeping the copy's value, with the source's under `recovered/`. No tag would move, but a rebuild would then change a tag under the labs. Nor do the times of the two moves decide, since a clock may be wrong.
- **Test.** `TestTagThatIsCreatedAgainAfterARestoreBlocksNoCopy`, `TestCopyMovesNoTagUnlessItsSourceHasLostData`.
