# ZF4: a return skipped a discarded head once its branch had outgrown it

- **Found by** an independent tester of the fixes.
- **How it showed.** `repair --accept-loss` moved a branch back, and labs pushed two commits. `remote copy --replace` from the offsite copy exited 0, and returned neither the head nor its value.
- **Cause.** The pair's record still had the move to that head, and the catch-up took that for proof of an ancestor.
- **Fix.** If the destination's `absent` lists the source's head as discarded, the commits decide. The branch has then diverged, and the head gets a `recovered/` branch.
- **Cost.** One walk of the history for such a branch.
- **Test.** `TestReturnKeepsADiscardedHeadThatItsBranchHasOutgrown`.
