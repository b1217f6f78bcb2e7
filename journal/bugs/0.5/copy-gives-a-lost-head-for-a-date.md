# An offsite copy gave a head that its source had lost at that date

- **Found by** an independent tester's comparison of dates on the pair, its copy, and a pair rebuilt from that.
- **How it showed.** The copy had a push that a restore of both servers then lost. For a date between the admission and the push back, the copy and the rebuilt pair gave that head with exit 0, although each reader of the pair had got its parent.
- **Cause.** The copy keeps the lost move, and skips the later move to the same head. It inherits the loss, but that ends at the admission.
- **Fix.** A copy stores that it has inherited a loss after its first run. Each loss then lasts until the next move of each branch. On a pair that is rebuilt from that copy, or that was the copy in a move (YR4), it lasts at most until the replacement.
- **A regression (YR6).** The first version inferred that state from any replacement. So a return of lost data, even one that found nothing, made the live pair refuse each date of an idle branch since any earlier restore.
  The live pair is now exempt, and [a return extends the times of its moves](returned-head-counts-while-it-was-lost.md) instead.
- **Cost.** Those remotes refuse that interval for every branch, also one that has lost nothing. An idle branch of a copy thus has no dates after a restore. The source answers as before.
- **Test.** `TestCopyRefusesTheDatesAtWhichItsSourceHadLostAHead`, `TestMoveKeepsTheDatesAfterARestoreUnlessItsCopyHadBegun`.

| more precise option | why it fails |
|---|---|
| refuse only after a move whose order exceeds that of the loss | the order of a loss is also at least the time of the repair, so it exceeds that of each lost move |
| a run records each branch on which it is ahead of the source | an hourly run usually follows the push back, and then finds equal heads |
| copy the move that pushes the head back | it says when the interval ends, but a reader still cannot tell that the head before it was lost |
